#include "tools/rotation/rotation.h"

#include <absl/strings/str_join.h>

#include <algorithm>
#include <array>

#include "common/base/files.h"
#include "common/base/json.h"
#include "common/base/utc_text.h"
#include "platform/tls/credentials.h"

namespace tercet::rotation {
namespace {

namespace fs = std::filesystem;

constexpr const char* kStateFile = "state.json";
constexpr uint32_t kStepOfHandingOut = 2;  // From which nodes hold secrets of the new credentials.

net::TlsFiles authority_in(const fs::path& folder) { return net::certificate_files(folder, "ca"); }

}  // namespace

Result<Rotation> Rotation::open(node::ClusterCredentials credentials, const std::string& subject,
                                uint32_t days) {
  Rotation rotation(std::move(credentials), {subject, days});
  if (!fs::exists(rotation.folder() / kStateFile)) return rotation;
  const Result<State> state =
      read_file(rotation.folder() / kStateFile).and_then(json::parse<State>);
  TERCET_TRY(state);
  if (state->subject != subject) {
    return fail("another rotation is under way: finish it first, with `tercet rotate {}`",
                state->subject);
  }
  rotation.state_ = *state;
  return rotation;
}

uint32_t Rotation::steps() const { return state_.subject == kCertificates ? 1 : 3; }

std::string Rotation::describe(uint32_t step) const {
  if (state_.subject == kCertificates) return "every node has a new key and certificate";
  constexpr std::array kChanges = {"the new {} is trusted too", "the new {} is in use",
                                   "the former {} is no longer trusted"};
  return fmt::format("step {} of 3: ", step) +
         fmt::format(fmt::runtime(kChanges.at(step - 1)), state_.subject);
}

// New certificates alone shut nobody out, so there is nothing for them to leak.
std::optional<std::string> Rotation::find_leak(const std::set<std::string>& revoked) const {
  if (state_.begun < kStepOfHandingOut) return std::nullopt;
  const auto found = std::ranges::find_if(revoked, [&](const std::string& node) {
    return std::ranges::count(state_.left_out, node) == 0;
  });
  return found == revoked.end() ? std::nullopt : std::optional(*found);
}

Result<> Rotation::take_step(const std::set<std::string>& revoked) {
  if (state_.begun == 0) TERCET_TRY(draw_next());
  if (state_.begun < kStepOfHandingOut) state_.left_out.assign(revoked.begin(), revoked.end());
  state_.begun = state_.taken + 1;
  TERCET_TRY(save());
  if (state_.subject == kAuthority) TERCET_TRY(change_authority());
  if (state_.subject == kCertificates) TERCET_TRY(certify_all());
  if (state_.subject == kToken) TERCET_TRY(credentials_.set_operator_tokens(trusted()));
  state_.taken = state_.begun;
  return save();
}

Result<> Rotation::finish() const {
  std::error_code error;
  fs::remove_all(folder(), error);
  if (error) return fail("cannot remove {}: {}", folder().string(), error.message());
  return {};
}

Result<> Rotation::save() const {
  return write_private_file(folder() / kStateFile, json::print(state_));
}

Result<> Rotation::draw_next() {
  TERCET_TRY(finish());
  TERCET_TRY(make_private_folder(folder()));
  state_.began_at = utc_text(WallTime(std::chrono::system_clock::now().time_since_epoch()));
  if (state_.subject == kCertificates) return {};
  const bool of_token = state_.subject == kToken;
  if (!of_token) {
    TERCET_TRY(net::make_authority(folder()));
    TERCET_TRY(net::endorse_authority(credentials_.folder, folder()));
  }
  const Result<std::string> former =
      of_token ? credentials_.operator_token() : read_file(credentials_.authority());
  TERCET_TRY(former);
  const Result<std::string> next =
      of_token ? node::draw_token() : read_file(authority_in(folder()).certificate);
  TERCET_TRY(next);
  state_.former = *former;
  state_.next = *next;
  return {};
}

std::vector<std::string> Rotation::trusted() const {
  if (state_.begun == 1) return {state_.former, state_.next};
  if (state_.begun == 2) return {state_.next, state_.former};
  return {state_.next};
}

Result<> Rotation::change_authority() const {
  TERCET_TRY(credentials_.set_authorities(absl::StrJoin(trusted(), "")));
  if (state_.begun != kStepOfHandingOut) return {};
  const Result<Bytes> key = read_file(authority_in(folder()).key);
  TERCET_TRY(key);
  TERCET_TRY(write_private_file(authority_in(credentials_.folder).key, *key));
  if (const Result<Bytes> endorsement = read_file(net::endorsement_in(folder())))
    TERCET_TRY(write_private_file(net::endorsement_in(credentials_.folder), *endorsement));
  return certify_all();
}

Result<> Rotation::certify_all() const {
  const auto nodes = credentials_.nodes();
  TERCET_TRY(nodes);
  for (const NodeIdentity& node : *nodes) {
    TERCET_TRY(net::certify_again(credentials_.folder, credentials_.of(node.id).written_files(),
                                  static_cast<int>(state_.days)));
  }
  return {};
}

}  // namespace tercet::rotation
