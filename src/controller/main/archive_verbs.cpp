#include "controller/main/archive_verbs.h"

namespace tercet::controller {

void serve_archive_verbs(ManagementApi& api, GuestVerbs& guests) {
  Controller& controller = api.controller();

  api.serve(verbs::kRestoreFromArchive, [&](auto& call) {
    const api::ArchiveRestoreRequest& asked = call.request;
    if (call.tenant && asked.force) return call.refuse(403, "only the operator may give --force");
    if (!guests.lets_in(call)) return;
    ArchiveRestore order{
        .name = call.name, .replace = asked.replace, .force = asked.force, .by = call.by};
    if (asked.succession != 0) order.succession = GuestId{asked.succession};
    controller.restore_from_archive(std::move(order), guests.when_deployed(call, call.name));
  });

  api.serve(verbs::kRestoreSite, [&](auto& call) {
    controller.restore_site([done = call.done](const Outcome<std::vector<ArchivedGuest>>& lost) {
      done(lost.map([](const std::vector<ArchivedGuest>& all) {
        std::vector<api::ArchivedGuestView> views;
        views.reserve(all.size());
        for (const auto& [name, succession] : all) views.push_back({name, succession.value});
        return views;
      }));
    });
  });
}

}  // namespace tercet::controller
