#include "host/cold/tree_exchange.h"

#include <algorithm>
#include "common/base/codec.h"
#include "common/base/probe.h"
#include "common/runtime/offload.h"

namespace tercet::host {
namespace {

constexpr size_t kNamesPerRequest = 32;
constexpr size_t kRequestsInFlight = 16;
constexpr size_t kLargestAnswers = kNamesPerRequest * (kPageSize + 8);

// A giver must keep up 4 MB a second, which is half of what a budget can hold it to.
constexpr Duration kGiverPatience = 2s;
constexpr Duration kGiverPatiencePerByte = 250ns;

}  // namespace

uint64_t most_cold_bytes(uint64_t quota_bytes) {
  return quota_bytes + quota_bytes / 32 + (32 << 20);
}

TreeGiver::TreeGiver(Loop& loop, Link& link, std::shared_ptr<cold::PageFile> file, TreePace pace)
    : loop_(loop),
      link_(link),
      file_(std::move(file)),
      pace_(std::move(pace)),
      timer_(loop.make_timer([this] {
        is_answering_ = false;
        answer_next();
      })) {}

bool TreeGiver::on_request(const SharedBytes& message, bool may_hold) {
  if (requests_.size() == kRequestsInFlight || message.size() > kPageSize ||
      link_.backlog() > 2 * kRequestsInFlight * kLargestAnswers) {
    return false;
  }
  auto names = decode_message<std::vector<cold::PageName>>(message);
  if (!names || names->empty() || names->size() > kNamesPerRequest) return false;
  if (!may_hold) {
    held_.reset();
  } else if (names->front().at == cold::kRootPosition) {
    // It may have the same pages more than once, each damaged elsewhere.
    std::vector<cold::SharedVersion> versions = file_->versions();
    std::erase_if(versions,
                  [&](const auto& each) { return each->root.hash != names->front().hash; });
    held_ = std::make_shared<cold::TreeSource>(versions);
  }
  requests_.push_back(std::move(*names));
  answer_next();
  return true;
}

void TreeGiver::answer_next() {
  if (is_answering_ || requests_.empty()) return;
  is_answering_ = true;
  offload(
      loop_, Lane::kBulk,
      [held = held_, file = file_, names = std::move(requests_.front())] {
        return encode(held ? held->answer(names)
                           : cold::TreeSource(file->versions()).answer(names));
      },
      lifetime_.guard([this](Bytes answers) {
        timer_->set(pace_ ? pace_(std::max(answers.size(), kPageSize)) : loop_.now());
        link_.send(std::move(answers));
      }));
  requests_.pop_front();
}

class TreeFetch::Copier {
 public:
  Copier(cold::SharedVersion base, std::vector<cold::PageName> targets)
      : base_(std::move(base)), targets_(std::move(targets)) {}

  // `awaited` more answers are on their way, unless the giver `is_gone`.
  Progress advance(const std::vector<Exchange>& answered, size_t awaited, bool is_gone) {
    if (!copy_) copy_.emplace(std::exchange(base_, nullptr), targets_);
    const bool goes_on =
        std::ranges::all_of(answered, std::bind_front(&Copier::add, this)) && !is_gone;
    Progress progress;
    for (; goes_on && awaited < kRequestsInFlight; ++awaited) {
      std::vector<cold::PageName> names = copy_->take_wanted(kNamesPerRequest);
      if (names.empty()) break;
      progress.requests.push_back(std::move(names));
    }
    if (goes_on && awaited > 0) return progress;
    progress.outcome = copy_->finish();
    copy_.reset();
    return progress;
  }

 private:
  bool add(const Exchange& exchange) {
    const auto answers = decode_message<std::vector<ByteView>>(exchange.answers);
    if (!answers || answers->size() != exchange.names.size()) return false;
    for (size_t at = 0; at < answers->size(); ++at) {
      if (!copy_->add(exchange.names[at], (*answers)[at])) return false;
    }
    return true;
  }

  cold::SharedVersion base_;
  const std::vector<cold::PageName> targets_;
  std::optional<cold::TreeCopy> copy_;
};

TreeFetch::TreeFetch(Loop& loop, std::unique_ptr<Link> link, Bytes hello, Order order, Done done)
    : loop_(loop),
      link_(std::move(link)),
      pace_(std::move(order.pace)),
      take_room_(std::move(order.take_room)),
      bytes_left_(order.most_bytes),
      done_(std::move(done)),
      copier_(std::make_shared<Copier>(std::move(order.base), std::move(order.targets))),
      in_hand_(kGiverPatience),
      waiting_since_(loop.now()),
      patience_(loop.make_timer([this] { give_up(); })) {
  link_->start(
      {[this](SharedBytes answers) { on_answers(std::move(answers)); }, [this] { give_up(); }});
  link_->send(std::move(hello));
  work();
}

void TreeFetch::on_answers(SharedBytes answers) {
  const size_t size = answers.size();
  if (asked_.empty() || size > std::min<uint64_t>(kLargestAnswers, bytes_left_)) return give_up();
  if (take_room_ && !take_room_(size)) return give_up();
  TERCET_PROBE("cold pages: were given some");
  bytes_left_ -= size;
  if (pace_) paced_until_ = pace_(size);
  answered_.push_back({std::move(asked_.front()), std::move(answers)});
  asked_.pop_front();
  work();
  in_hand_ =
      std::min(kGiverPatience, in_hand_ + static_cast<int64_t>(size) * kGiverPatiencePerByte);
}

void TreeFetch::give_up() {
  link_.reset();
  work();
}

void TreeFetch::work() {
  if (std::exchange(is_working_, true)) return;
  in_hand_ -= loop_.now() - waiting_since_;
  patience_->cancel();
  offload(
      loop_, Lane::kBulk,
      [copier = copier_, answered = std::exchange(answered_, {}), awaited = asked_.size(),
       is_gone = !link_] { return copier->advance(answered, awaited, is_gone); },
      lifetime_.guard([this](Progress progress) {
        if (progress.outcome || paced_until_ <= loop_.now())
          return on_progress(std::move(progress));
        pause_ = loop_.make_timer([this, progress] { on_progress(progress); });
        pause_->set(paced_until_);
      }));
}

void TreeFetch::on_progress(Progress progress) {
  if (progress.outcome) {
    link_.reset();
    return std::exchange(done_, nullptr)(std::move(*progress.outcome));
  }
  for (std::vector<cold::PageName>& names : progress.requests) {
    if (link_) link_->send(encode(asked_.emplace_back(std::move(names))));
  }
  is_working_ = false;
  waiting_since_ = loop_.now();
  link_&& answered_.empty() ? patience_->set(waiting_since_ + in_hand_) : work();
}

}  // namespace tercet::host
