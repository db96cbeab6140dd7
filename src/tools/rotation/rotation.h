// The steps by which the files in the operator's folder come to hold new credentials.
//
// After each step, nodes that have its files and nodes that have those of the step before still
// trust each other. A step that was interrupted can be taken again.
#pragma once

#include <cstdint>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "common/base/fields.h"
#include "node/core/credentials.h"

namespace tercet::rotation {

inline const std::string kAuthority = "authority";
inline const std::string kCertificates = "certificates";
inline const std::string kToken = "token";

class Rotation {
 public:
  // Goes on with the one that is under way, if that is of the same `subject`.
  static Result<Rotation> open(node::ClusterCredentials credentials, const std::string& subject,
                               uint32_t days);

  uint32_t steps() const;
  uint32_t steps_begun() const { return state_.begun; }
  uint32_t steps_taken() const { return state_.taken; }
  // Counted from 1.
  std::string describe(uint32_t step) const;
  // Members of etcd read which authorities to trust only when they start.
  bool restarts_etcd(uint32_t step) const { return state_.subject == kAuthority && step != 2; }

  // Empty if it has not begun, or the last release began it.
  const std::string& began_at() const { return state_.began_at; }
  // One of these nodes that was revoked only after it was given the new credentials, if any was.
  std::optional<std::string> find_leak(const std::set<std::string>& revoked) const;

  Result<> take_step(const std::set<std::string>& revoked);
  // Removes what was kept for the steps, the former token among it.
  Result<> finish() const;

 private:
  struct State {
    std::string subject;
    uint32_t days = 0;
    uint32_t begun = 0;
    uint32_t taken = 0;
    // Each is a token, or an authority's certificate.
    std::string former;
    std::string next;
    std::string began_at;
    std::vector<std::string> left_out;  // Revoked before the new credentials were handed out.

    TERCET_FIELDS(subject, days, begun, taken, former, next, began_at, left_out)
  };

  Rotation(node::ClusterCredentials credentials, State state)
      : credentials_(std::move(credentials)), state_(std::move(state)) {}

  std::filesystem::path folder() const { return credentials_.folder / "rotation"; }
  Result<> save() const;
  Result<> draw_next();
  // Those that are trusted after the step that has begun, the one in use first.
  std::vector<std::string> trusted() const;
  Result<> change_authority() const;
  Result<> certify_all() const;

  node::ClusterCredentials credentials_;
  State state_;
};

}  // namespace tercet::rotation
