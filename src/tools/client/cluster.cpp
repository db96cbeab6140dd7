#include "tools/client/cluster.h"

#include <absl/strings/escaping.h>
#include <absl/strings/str_replace.h>

#include <fstream>
#include <random>
#include <thread>

#include "common/base/compression.h"
#include "common/base/files.h"
#include "common/base/json.h"

#include <absl/strings/ascii.h>
#include "common/base/clock.h"

namespace tercet::client {
namespace {

namespace verbs = api::verbs;

constexpr Duration kElectionTimeout = 10s;
constexpr Duration kCrowdTimeout = 30s;
constexpr Duration kLeaderTimeout = 120s;  // A deployment waits for the guest to start.
// Beyond what the leader allows the largest guest's backup or restore.
constexpr Duration kBackupTimeout = 30min;
constexpr Duration kNodeTimeout = 5s;
constexpr uint16_t kRedirect = 307;

Result<> discard(const Bytes&) { return {}; }

// Names come from people, and must not be able to choose another route.
std::string percent_encoded(std::string_view name) {
  std::string escaped;
  for (const unsigned char letter : name) {
    const bool plain = std::isalnum(letter) || letter == '.' || letter == '_' || letter == '-';
    escaped += plain ? std::string(1, letter) : fmt::format("%{:02X}", letter);
  }
  return escaped;
}

std::string path_of(const api::AdminRoute& route, std::string_view name) {
  return absl::StrReplaceAll(route.pattern, {{"*", percent_encoded(name)}});
}

Question question_for(const api::NodeView& node, std::string method, const std::string& path,
                      Bytes body = {}) {
  return {std::move(method), node.admin_url + path, std::move(body), node.id};
}

template <class Nodes>
void add_questions(std::vector<Question>& questions, const Nodes& nodes, const std::string& method,
                   const std::string& path) {
  for (const api::NodeView& node : nodes) {
    if (node.state != "down") questions.push_back(question_for(node, method, path));
  }
}

std::vector<Question> ask_who_leads(const std::vector<std::string>& controllers,
                                    const std::string& except = {}) {
  std::vector<Question> questions;
  for (const std::string& url : controllers) {
    if (url != except) questions.push_back({verbs::kLeader.method, url + verbs::kLeader.pattern});
  }
  return questions;
}

void erase_usual(json::Value& choices, const json::Value& usual) {
  auto* members = std::get_if<json::Object>(&choices.held);
  if (!members) return;
  std::erase_if(*members, [&](const auto& member) {
    const json::Value* other = usual.find(member.first);
    return other && json::print_value(*other, false) == json::print_value(member.second, false);
  });
  for (auto& [name, value] : *members) {
    if (const json::Value* other = usual.find(name)) erase_usual(value, *other);
  }
}

// What was not chosen is left to the cluster, whose version may have other defaults, or may not
// know that setting.
template <class Settings>
json::Value choices_of(const Settings& deployment) {
  json::Value choices = json::to_value(deployment);
  erase_usual(choices, json::to_value(Settings{}));
  return choices;
}

json::Value upload_of(ByteView wasm) {
  constexpr size_t kWorthCompressing = 1 << 20;
  return json::to_value(
      absl::Base64Escape(wasm.size() < kWorthCompressing ? Bytes(wasm) : compress(wasm)));
}

}  // namespace

Result<> ClusterFile::write(const std::filesystem::path& path) const {
  return write_private_file(path, json::print_indented(*this) + '\n');
}

Result<Cluster> Cluster::open(const std::filesystem::path& cluster_file) {
  const Result<Bytes> text = read_file(cluster_file);
  if (!text) return fail("{}. `tercet up --dir D` writes D/cluster.json", text.error().message);
  Result<ClusterFile> file = json::parse<ClusterFile>(*text);
  if (!file) {
    return fail("{} is not a cluster.json: {}", cluster_file.string(), file.error().message);
  }
  return open(std::move(*file));
}

Result<Cluster> Cluster::open(ClusterFile file) {
  if (file.controllers.empty()) return fail("cluster.json must list its \"controllers\"");
  absl::StripAsciiWhitespace(&file.token);
  Result<Messenger> messenger = Messenger::create(file.token, file.authority);
  TERCET_TRY(messenger);
  return Cluster(std::move(file), std::move(*messenger));
}

// A port that is closed says so at once. A leader that is silent may only be busy, and is tried
// again. For longer if it speaks TLS: a crowd's handshakes are served newest first.
Result<std::string> Cluster::find_leader(Conversation& conversation) const {
  const bool uses_tls = file_.controllers.front().starts_with("https:");
  const std::vector<Question> questions = ask_who_leads(file_.controllers);
  const RealTime began = real_now();
  while (true) {
    const RealTime asked_at = real_now();
    const auto answers = conversation.ask_all(questions, kNodeTimeout, /*first_success=*/true);
    const ApiResponse* refusal = nullptr;
    for (size_t at = 0; at < answers.size(); ++at) {
      if (!answers[at]) continue;
      if (answers[at]->succeeded()) return file_.controllers[at];
      if (!refusal || answers[at]->try_again) refusal = &*answers[at];
    }
    const bool silence = real_now() - asked_at >= kNodeTimeout;
    const bool hopeful = refusal ? refusal->try_again : silence;
    if (!hopeful ||
        real_now() - began >= (silence && uses_tls ? kCrowdTimeout : kElectionTimeout)) {
      if (refusal) return refusal->outcome();
      return fail("{}. Is the cluster running? `tercet up --dir D` starts a local one again",
                  answers.front().error().message);
    }
    std::this_thread::sleep_for(50ms);
  }
}

// A request that gets no answer may have taken effect, so it is not repeated. Finding the leader
// first, with a request that can be, makes that rare.
Result<Bytes> Cluster::ask_leader(const api::AdminRoute& route, const std::string& name,
                                  const Bytes& body, std::optional<Duration> timeout) const {
  const bool reading = ByteView(route.method) == "GET";
  const RealTime began = real_now();
  Conversation conversation = messenger_.converse();
  while (true) {
    const Result<std::string> leader = find_leader(conversation);
    TERCET_TRY(leader);
    const Result<ApiResponse> answer =
        conversation.ask_until_replaced({route.method, *leader + path_of(route, name), body},
                                        timeout.value_or(reading ? kNodeTimeout : kLeaderTimeout),
                                        ask_who_leads(file_.controllers, *leader));
    const bool again = answer ? answer->try_again : reading;
    // An order may have waited long for its turn when its leader is replaced.
    const bool has_new_leader = answer && answer->status == kRedirect;
    if (again && real_now() - began < (has_new_leader ? kLeaderTimeout : kElectionTimeout)) {
      std::this_thread::sleep_for(50ms);
    } else if (!answer && !reading) {
      return fail("{}. It may have been done: see `tercet status`", answer.error().message);
    } else {
      return answer.and_then(&ApiResponse::outcome);
    }
  }
}

Result<api::ClusterView> Cluster::status() const { return call(verbs::kStatus); }

Result<std::vector<api::GatewayView>> Cluster::gateways() const {
  const std::string pattern = fmt::format("{}{}", verbs::kStatus.pattern, verbs::kOnlyGateways);
  return ask_leader({verbs::kStatus.method, pattern.c_str()}, {}, {}, {})
      .and_then(json::parse<api::ClusterView>)
      .map([](const api::ClusterView& nodes) { return nodes.gateways; });
}

Result<api::GuestView> Cluster::guest(const std::string& name) const {
  return call(verbs::kGuest, name);
}

Result<std::vector<api::LogEntry>> Cluster::log_after(const std::string& name,
                                                      const std::string& cursor) const {
  const std::string pattern =
      fmt::format("{}?after={}", verbs::kLogs.pattern, percent_encoded(cursor));
  return ask_leader({verbs::kLogs.method, pattern.c_str()}, name, {}, {})
      .and_then(json::parse<std::vector<api::LogEntry>>);
}

Result<api::GuestView> Cluster::deploy(const api::DeployRequest& deployment, ByteView wasm) const {
  json::Value body = choices_of(deployment);
  std::get<json::Object>(body.held).emplace_back("wasm", upload_of(wasm));
  return call(verbs::kDeploy, {}, json::print_value(body, false));
}

// Its id makes it safe to repeat, so it outlasts the loss of a leader.
Result<> Cluster::set_caller_token(const std::string& name,
                                   const api::CallerTokenRequest& request) const {
  const auto send = [&](const api::CallerTokenRequest& asked) {
    return call(api::ApiVerb<Bytes>{verbs::kSetCallerToken}, name,
                json::print_value(choices_of(asked), false));
  };
  Result<> sent = send(request);
  if (sent || sent.error().message.find("unknown member") == std::string::npos) return sent;
  return send({.token = request.token, .overlap = request.overlap});
}

Result<api::GuestView> Cluster::upgrade(const std::string& name, api::UpgradeRequest upgrade,
                                        ByteView wasm) const {
  constexpr uint16_t kUnauthorized = 401, kNotFound = 404, kOutcomeUnknown = 504;
  std::random_device entropy;
  upgrade.id = fmt::format("{:08x}{:08x}{:08x}", entropy(), entropy(), entropy());
  json::Value choices = choices_of(upgrade);
  std::get<json::Object>(choices.held).emplace_back("wasm", upload_of(wasm));
  const Bytes body = json::print_value(choices, false);

  const RealTime deadline =
      real_now() + kLeaderTimeout + 2 * from_milliseconds(1000 * upgrade.time_limit_s.value_or(0));
  Conversation conversation = messenger_.converse();
  bool may_be_ordered = false;
  for (bool may_be_done = false;; may_be_done = true) {
    const Result<std::string> leader = find_leader(conversation);
    if (!leader && !may_be_done) return tl::unexpected(leader.error());
    const Result<ApiResponse> answer = leader.and_then([&](const std::string& url) {
      return conversation.ask_until_replaced(
          {verbs::kUpgrade.method, url + path_of(verbs::kUpgrade, name), body}, kLeaderTimeout,
          ask_who_leads(file_.controllers, url));
    });
    const bool is_unknown = !answer || answer->status == kOutcomeUnknown;
    const bool again = is_unknown || answer->try_again;
    may_be_ordered |= is_unknown;
    if (again && real_now() < deadline) {
      std::this_thread::sleep_for(100ms);
    } else if (!answer) {
      return fail("{}. It may have been done: see `tercet status`", answer.error().message);
    } else if (may_be_ordered && (answer->status == kNotFound || answer->status == kUnauthorized)) {
      return fail(
          "the cluster no longer knows {}. If etcd was lost or restored, the upgrade may have been "
          "done, or go on when the guest is back: see `tercet status` then",
          answer->status == kNotFound ? name : "your token");
    } else {
      return answer->outcome().and_then(json::parse<api::GuestView>);
    }
  }
}

Result<> Cluster::stop(const std::string& name) const { return call(verbs::kStop, name); }

Result<Bytes> Cluster::back_up(const std::string& name) const {
  const auto parcel = call(verbs::kBackUp, name, {}, kBackupTimeout);
  TERCET_TRY(parcel);
  Bytes file;
  file.reserve(parcel->size);
  for (size_t offset = 0; offset < parcel->size; offset += api::Parcel::kPieceSize) {
    // On a slow link a piece takes long, and only this leader has it. See node::Transfers.
    const Result<Bytes> piece =
        call(verbs::kDownloadPiece, fmt::format("{}.{}", parcel->id, offset), {}, kLeaderTimeout);
    TERCET_TRY(piece);
    file += *piece;
  }
  if (const auto read = api::BackupFile::parse(file); !read) {
    return fail("the backup that came is of no use: {}", read.error().message);
  }
  return file;
}

Result<api::GuestView> Cluster::restore(const api::BackupFile& backup) const {
  std::random_device random;
  const std::string upload = fmt::format("{:08x}{:08x}", random(), random());
  const std::string size =
      backup.state.size() > kUsualExportedState ? fmt::format(".{}", backup.state.size()) : "";
  for (size_t offset = 0; offset < backup.state.size(); offset += api::Parcel::kPieceSize) {
    TERCET_TRY(call(verbs::kUploadPiece, fmt::format("{}.{}{}", upload, offset, size),
                    backup.state.substr(offset, api::Parcel::kPieceSize)));
  }
  json::Value body = choices_of(backup.settings);
  auto& members = std::get<json::Object>(body.held);
  members.emplace_back("wasm", upload_of(backup.wasm));
  std::ranges::move(std::get<json::Object>(choices_of(backup.provenance).held),
                    std::back_inserter(members));
  return call(verbs::kRestore, upload, json::print_value(body, false), kBackupTimeout);
}

Result<std::vector<api::ActionView>> Cluster::history() const {
  const auto books = call(verbs::kHistoryBooks);
  TERCET_TRY(books);
  std::vector<api::ActionView> all;
  for (const api::BookView& book : *books) {
    for (uint64_t page = book.first_page; page <= book.last_page; ++page) {
      auto actions = call(verbs::kHistoryPage, fmt::format("{}.{}", book.name, page));
      TERCET_TRY(actions);
      std::ranges::move(*actions, std::back_inserter(all));
    }
  }
  std::ranges::stable_sort(all, {}, &api::ActionView::at);
  return all;
}

Result<std::string> Cluster::leader_for_operator() const {
  TERCET_TRY(call(verbs::kTargets));
  Conversation conversation = messenger_.converse();
  return find_leader(conversation);
}

std::vector<Readiness> Cluster::health(const std::vector<api::NodeView>& nodes) const {
  std::vector<Question> questions;
  for (const api::NodeView& node : nodes) questions.push_back(question_for(node, "GET", "/health"));
  std::vector<Readiness> health;
  for (const Result<ApiResponse>& answer : messenger_.converse().ask_all(questions, kNodeTimeout)) {
    const Result<Bytes> outcome = answer.and_then(&ApiResponse::outcome);
    health.push_back(!answer                                           ? Readiness::kSilent
                     : outcome                                         ? Readiness::kReady
                     : outcome.error().message == api::kNodeIsStopping ? Readiness::kStopping
                                                                       : Readiness::kAlive);
  }
  return health;
}

std::vector<Result<api::CredentialsView>> Cluster::credentials(
    const std::vector<api::NodeView>& nodes) const {
  std::vector<Question> questions;
  for (const api::NodeView& node : nodes)
    questions.push_back(question_for(node, "GET", "/v1/credentials"));
  std::vector<Result<api::CredentialsView>> views;
  for (const Result<ApiResponse>& answer : messenger_.converse().ask_all(questions, kNodeTimeout)) {
    views.push_back(
        answer.and_then(&ApiResponse::outcome).and_then(json::parse<api::CredentialsView>));
  }
  return views;
}

std::vector<Result<ApiResponse>> Cluster::ask_about_revocation(
    const std::vector<api::NodeView>& nodes, const std::string& revoked) const {
  const std::string path = "/v1/credentials/revoked/" + percent_encoded(revoked);
  std::vector<Question> questions;
  for (const api::NodeView& node : nodes) questions.push_back(question_for(node, "GET", path));
  return messenger_.converse().ask_all(questions, kNodeTimeout);
}

Result<> Cluster::inject(const api::NodeView& node, const api::FaultRequest& fault) const {
  return messenger_.converse()
      .ask(question_for(node, "PUT", "/v1/fault", json::print(fault)), kNodeTimeout)
      .and_then(&ApiResponse::outcome)
      .and_then(discard);
}

Result<std::vector<api::NodeCounters>> Cluster::counters(const api::ClusterView& nodes) const {
  auto all = call(verbs::kEtcdCounters);
  TERCET_TRY(all);

  std::vector<Question> questions;
  add_questions(questions, nodes.hosts, "GET", "/v1/counters");
  add_questions(questions, nodes.gateways, "GET", "/v1/counters");
  add_questions(questions, nodes.controllers, "GET", "/v1/counters");
  add_questions(questions, nodes.archivers, "GET", "/v1/counters");
  for (const Result<ApiResponse>& answer : messenger_.converse().ask_all(questions, kNodeTimeout)) {
    if (!answer) continue;  // It is down. One that refuses runs, and its CPU must not go uncounted.
    auto one = answer->outcome().and_then(json::parse<api::NodeCounters>);
    if (!one) return fail("a node does not give its counters: {}", one.error().message);
    all->push_back(std::move(*one));
  }
  return all;
}

Result<> Cluster::set_recording(bool on, api::Sample sample) const {
  const Result<api::ClusterView> nodes = status();
  TERCET_TRY(nodes);
  const auto tell = [&](const auto& those) -> Result<> {
    std::vector<Question> questions;
    add_questions(questions, those, on ? "PUT" : "DELETE", "/v1/recording");
    for (Question& question : questions) question.body = on ? json::print(sample) : "";
    for (const Result<ApiResponse>& answer :
         messenger_.converse().ask_all(questions, kNodeTimeout)) {
      TERCET_TRY(answer.and_then(&ApiResponse::outcome));
    }
    return {};
  };
  // The hosts' traces enclose the gateways', so that they can bear out all that those say.
  TERCET_TRY(on ? tell(nodes->hosts) : tell(nodes->gateways));
  return on ? tell(nodes->gateways) : tell(nodes->hosts);
}

Result<> Cluster::download_record(const api::NodeView& node,
                                  const std::filesystem::path& into) const {
  std::ofstream file(into, std::ios::binary);
  Conversation conversation = messenger_.converse();
  for (uint64_t offset = 0; file;) {
    const Question question = question_for(node, "GET", fmt::format("/v1/record/{}", offset));
    const Result<Bytes> piece =
        conversation.ask(question, 4 * kNodeTimeout).and_then(&ApiResponse::outcome);
    TERCET_TRY(piece);
    file.write(piece->data(), std::ssize(*piece)).flush();
    offset += piece->size();
    if (file && piece->size() < api::kTracePiece) return {};
  }
  return fail("cannot write {}", into.string());
}

}  // namespace tercet::client
