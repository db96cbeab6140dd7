#include "tools/rotation/revocation.h"

#include <cstring>
#include <thread>

#include "common/base/clock.h"
#include "tools/rotation/laggards.h"

namespace tercet::rotation {
namespace {

// Several times what a node takes to leave a member of etcd that has stalled.
constexpr Duration kRevocationPatience = 15s;

// Empty if the node cannot accept the revoked one.
std::string why_in_doubt(const Result<client::ApiResponse>& answer) {
  // A node that is not running reads the list before it accepts anybody.
  if (!answer) {
    const bool has_ended = answer.error().message.ends_with(std::strerror(ECONNREFUSED));
    return has_ended ? "" : answer.error().message;
  }
  // The last release has no such route.
  return answer->succeeded() || answer->status == 404 ? "" : answer->outcome().error().message;
}

}  // namespace

Result<> await_revocation(const client::Cluster& cluster, const api::ClusterView& status,
                          const std::set<std::string>& revoked_before, const std::string& node) {
  std::vector<api::NodeView> unsure = nodes_of(status);
  // Without certificates, a node is out only once it has left by itself.
  std::erase_if(unsure, [&](const api::NodeView& each) {
    return each.id == node ? cluster.tls() != nullptr : revoked_before.contains(each.id);
  });
  for (const RealTime deadline = real_now() + kRevocationPatience;;
       std::this_thread::sleep_for(100ms)) {
    const auto answers = cluster.ask_about_revocation(unsure, node);
    const std::vector<api::NodeView> asked = std::exchange(unsure, {});
    std::string lines;
    for (size_t at = 0; at < asked.size(); ++at) {
      const std::string why = why_in_doubt(answers[at]);
      if (why.empty()) continue;
      unsure.push_back(asked[at]);
      lines += fmt::format("\n  {}: {}", asked[at].id, why);
    }
    if (unsure.empty()) return {};
    if (real_now() < deadline) continue;
    return fail(
        "{} is revoked, but these nodes may still accept it until they reach etcd. Mend or stop "
        "them, or `tercet forget` those that are lost, and run this again:{}",
        node, lines);
  }
}

}  // namespace tercet::rotation
