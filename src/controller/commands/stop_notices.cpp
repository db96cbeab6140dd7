#include "controller/commands/stop_notices.h"

namespace tercet::controller {

void StopNotices::tell(const std::vector<ArchiverAddress>& archivers,
                       const archive::StopNotice& stop, Task done) {
  constexpr Duration kPatience = 3s;  // Between two signs of life.
  if (archivers.empty()) return done();
  const auto notice = notices_.insert(notices_.end(), {std::move(done)});
  const auto on_end = [this, notice, all = archivers.size()](const auto& answers) {
    notice->confirmed += answers.size();
    const bool is_last = ++notice->ended == all;
    if (!is_last && notice->confirmed < archive_quorum(all)) return;
    const Task answer = std::exchange(notice->done, nullptr);
    if (is_last) notices_.erase(notice);
    if (answer) answer();
  };
  for (const ArchiverAddress& archiver : archivers) {
    const std::vector<ArchiverAddress> registered(archiver.address.empty() ? 0 : 1, archiver);
    notice->polls.push_back(archive::ArchiverPoll::ask(context_.loop, context_.network, registered,
                                                       stop, kPatience, on_end));
  }
}

void StopNotices::give_up() {
  for (const Notice& notice : std::exchange(notices_, {})) {
    if (notice.done) notice.done();
  }
}

}  // namespace tercet::controller
