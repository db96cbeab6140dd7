// A full set of archivers, whose disks take only so many bytes a second.
#include "common/base/codec.h"
#include "stage.h"

namespace tercet::gateway {
namespace {

constexpr size_t kSlowArchiveBody = 40 << 10;
constexpr Duration kBetweenArchivedRequests = 8ms;
constexpr double kArchivedPerSecond = 1s / kBetweenArchivedRequests * kSlowArchiveBody;

class PacedArchiver {
 public:
  // `speed` is a share of what the guest is sent.
  PacedArchiver(sim::World& world, const std::string& name, const double& speed,
                const Duration& commit_period)
      : process_(world, name), speed_(speed), commit_period_(commit_period) {
    view_.starts = {{name, 1}};
    for (const char* peer : {"a1", "a2", "a3"}) {
      if (peer != name) view_.starts.push_back({peer, 1});
    }
    listener_ =
        process_.network.listen(name + ":1", std::bind_front(&PacedArchiver::accept, this)).value();
    commit();
  }
  ~PacedArchiver() { process_.loop.stop(); }

  bool has_met_a_gap() const { return has_met_a_gap_; }

 private:
  void accept(std::unique_ptr<Link> link) {
    link_ = std::move(link);
    link_->start({std::bind_front(&PacedArchiver::on_frame, this), [] {}});
    answer(view_);
  }
  void on_frame(const SharedBytes& frame) {
    if (!std::exchange(has_hello_, true)) return;
    link_->send({});
    for (Decoder decoder(frame); !decoder.at_end();) {
      asked_ = decoder.take<archive::ForGuest<archive::FromGateway>>();
      if (std::holds_alternative<archive::AskHead>(asked_.message)) answer(archive::Head{});
      if (std::holds_alternative<archive::OpenFeed>(asked_.message)) answer(archive::StoredLog{});
      if (const auto* saved = std::get_if<archive::SavedEntries>(&asked_.message)) {
        has_met_a_gap_ |= last_ > 0 && saved->first != last_ + 1;
        last_ = saved->last;
        unwritten_.push_back(*saved);
      }
    }
  }
  void answer(const archive::ToGateway& message) {
    link_->send(encode(asked_.succession, asked_.guest, asked_.epoch, message));
  }
  void commit() {
    written_ = unwritten_.empty()
                   ? 0
                   : written_ + speed_ * kArchivedPerSecond * to_seconds(commit_period_);
    for (; !unwritten_.empty() && written_ >= unwritten_.front().weight; unwritten_.pop_front()) {
      const archive::SavedEntries& saved = unwritten_.front();
      written_ -= saved.weight;
      answer(archive::StoredLog{saved.last, saved.last_mac, saved.last});
    }
    if (unwritten_.empty()) written_ = 0;  // A disk cannot save up its idle time.
    timer_->set(process_.loop.now() + commit_period_);
  }

  sim::Process process_;
  const double& speed_;
  const Duration& commit_period_;
  archive::SetView view_{.size = 3};
  std::unique_ptr<Listener> listener_;
  std::unique_ptr<Link> link_;
  std::unique_ptr<Timer> timer_ = process_.loop.make_timer([this] { commit(); });
  bool has_hello_ = false;
  archive::ForGuest<archive::FromGateway> asked_;
  std::deque<archive::SavedEntries> unwritten_;
  double written_ = 0;
  Index last_ = 0;
  bool has_met_a_gap_ = false;
};

class SlowArchive : public Stage {
 protected:
  SlowArchive() { ages = {}; }

  void SetUp() override {
    if (!archive::goes_by_quorum(spec.format)) GTEST_SKIP() << "no guest depends on its archive";
    Stage::SetUp();
    call();
    for (const char* name : {"a1", "a2", "a3"})
      archivers.emplace_back(world, name, speed, commit_period);
    change([](Assignment& next) {
      next.archivers = {{"a1", "a1:1"}, {"a2", "a2:1"}, {"a3", "a3:1"}};
    });
    world.scheduler.run_for(1s);
    ASSERT_EQ(share_served(1s), 1);
  }
  void TearDown() override {
    if (!IsSkipped()) Stage::TearDown();
  }

  // A refusal comes at once.
  double share_served(Duration span) {
    const int64_t count = span / kBetweenArchivedRequests;
    int64_t refused = 0;
    for (int64_t each = 0; each < count; ++each) {
      refused += send("", Await::kReply, body).verdict.has_value();
      world.scheduler.run_for(kBetweenArchivedRequests);
    }
    return 1 - static_cast<double>(refused) / count;
  }

  double speed = 3;
  Duration commit_period = 50ms;
  std::deque<PacedArchiver> archivers;
  Bytes body = Bytes(kSlowArchiveBody, 'x');
};

TEST_F(SlowArchive, LetsTheGuestServeWhatItCanTakeAndAllOnceItIsQuickAgain) {
  speed = 0.5;
  share_served(5s);
  for (int period = 0; period < 10; ++period) {
    const double served = share_served(2s);
    EXPECT_GT(served, 0.35) << period;
    EXPECT_LT(served, 0.65) << period;
  }
  EXPECT_LT(report().archive.value.lag, 4s);
  speed = 3;
  share_served(1s);
  EXPECT_EQ(share_served(2s), 1);
  EXPECT_TRUE(std::ranges::none_of(archivers, &PacedArchiver::has_met_a_gap));
}

TEST_F(SlowArchive, RefusesNothingForAHiccupOrAfterIt) {
  speed = 0;
  EXPECT_EQ(share_served(8s), 1);
  speed = 3;
  EXPECT_EQ(share_served(6s), 1);
}

TEST_F(SlowArchive, ServesAnEvenShareThoughItConfirmsOnlyOnceASecond) {
  speed = 0.5;
  commit_period = 1s;
  share_served(8s);
  for (int period = 0; period < 40; ++period) {
    const double served = share_served(200ms);
    EXPECT_GT(served, 0.25) << period;
    EXPECT_LT(served, 0.75) << period;
    EXPECT_LT(report().archive.value.lag, 9s) << period;
  }
}

TEST_F(SlowArchive, NeverReachesTheLongestLagAtAThirdOfTheLoad) {
  speed = 1.0 / 3;
  for (int period = 0; period < 60; ++period) {
    EXPECT_GT(share_served(500ms), speed / 2) << period;
    EXPECT_LT(report().archive.value.lag, 9s) << period;
  }
  EXPECT_NEAR(share_served(4s), speed, 0.05);
  EXPECT_LT(report().archive.value.lag, 4s);
}

TEST_F(SlowArchive, AGuestNearItsBandwidthIsServedForTenSecondsOfSilenceAndLosesNoLog) {
  body.resize(kSlowArchiveBody * 3);
  speed = 0;
  EXPECT_EQ(share_served(9500ms), 1);
  share_served(1s);
  EXPECT_EQ(share_served(1s), 0);
  speed = 20;
  share_served(3s);
  EXPECT_EQ(share_served(1s), 1);
  EXPECT_TRUE(std::ranges::none_of(archivers, &PacedArchiver::has_met_a_gap));
}

}  // namespace
}  // namespace tercet::gateway
