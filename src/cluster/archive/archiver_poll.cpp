#include "cluster/archive/archiver_poll.h"

#include <algorithm>

namespace tercet::archive {

ArchiverPoll::ArchiverPoll(Loop& loop, Network& network,
                           const std::vector<ArchiverAddress>& archivers, ArchiverHello hello,
                           Duration patience, std::function<void(const Encoded&)> done)
    : done_(std::move(done)), patience_(loop.make_timer([this] { finish(); })) {
  patience_->set(loop.now() + (archivers.empty() ? 0ns : patience));
  for (const ArchiverAddress& archiver : archivers) {
    const size_t place = links_.size();
    Link& link = *links_.emplace_back(
        network.connect(archiver.address, the_node(Role::kArchiver, archiver.id)));
    link.start({[this, &loop, patience, place, archiver](SharedBytes answer) {
                  if (answer.empty()) return patience_->set(loop.now() + patience);
                  answers_.emplace_back(archiver, std::move(answer));
                  end_link(place);
                },
                [this, place] { end_link(place); }});
    hello.to = archiver.id;
    link.send(encode(hello));
  }
}

void ArchiverPoll::end_link(size_t place) {
  links_[place].reset();
  if (std::ranges::all_of(links_, std::logical_not())) finish();
}

void ArchiverPoll::finish() {
  links_.clear();
  patience_->cancel();
  std::exchange(done_, nullptr)(std::exchange(answers_, {}));
}

}  // namespace tercet::archive
