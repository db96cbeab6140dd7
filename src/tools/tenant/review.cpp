#include "tools/tenant/review.h"

#include <thread>

#include "common/base/clock.h"
#include "common/base/files.h"

namespace tercet::cli {
namespace {

// False if the guest's gateway has not said so within a few seconds.
Result<bool> await_gateway(const client::Cluster& cluster, const std::string& name,
                           const std::function<bool(const api::HeldCallsView&)>& holds) {
  for (const RealTime until = real_now() + 5s; real_now() < until;
       std::this_thread::sleep_for(50ms)) {
    const Result<api::HeldCallsView> view = cluster.call(api::verbs::kHeldCalls, name);
    TERCET_TRY(view);
    if (holds(*view)) return true;
  }
  return false;
}

// Requests that the guest took just before it was held have yet to make their calls.
Result<bool> send_calls_until_idle(const client::Cluster& cluster, const std::string& name) {
  return await_gateway(cluster, name, [&](const api::HeldCallsView& view) {
    // One that fails, as in a change of gateway, is listed again.
    for (const api::HeldCallView& call : view.calls)
      (void)cluster.call(api::verbs::kDecideCall, name, {call.number});
    return !view.has_open_work;
  });
}

}  // namespace

Result<> end_review(const client::Cluster& cluster, const std::string& name) {
  TERCET_TRY(cluster.call(api::verbs::kEndReview, name));
  TERCET_TRY(await_gateway(cluster, name, [](const auto& view) { return !view.awaits_review; }));
  return {};
}

Result<> back_up_and_stop(const client::Cluster& cluster, const std::string& name,
                          const std::string& file, const std::function<Result<>()>& stop) {
  const Result<api::GuestView> before = cluster.call(api::verbs::kGuest, name);
  TERCET_TRY(before);
  Result<> done = [&]() -> Result<> {
    TERCET_TRY(cluster.call(api::verbs::kBeginReview, name));
    const Result<bool> is_held = await_gateway(cluster, name, &api::HeldCallsView::awaits_review);
    TERCET_TRY(is_held);
    if (!*is_held) return fail("the gateway of {} has not held it: see `tercet status`", name);
    if (!before->awaits_review) TERCET_TRY(send_calls_until_idle(cluster, name));
    // A request that is still open then is in the backup, and goes on after the restore.
    TERCET_TRY(await_gateway(cluster, name, [](const auto& view) { return !view.has_open_work; }));
    const Result<Bytes> backup = cluster.back_up(name);
    TERCET_TRY(backup);
    TERCET_TRY(write_private_file(file, *backup));
    return stop();
  }();
  if (done || before->awaits_review || end_review(cluster, name)) return done;
  return fail("{}. If it is still held, `tercet calls {} --release` lets it serve",
              done.error().message, name);
}

}  // namespace tercet::cli
