#include "common/base/codec.h"
#include "stage.h"

namespace tercet::gateway {
namespace {

class ArchivedCalls : public Stage {
 protected:
  ArchivedCalls() {
    spec.name = "checkout";
    spec.env = {"ISSUER_URL=http://issuer.test/"};
  }

  void charge() {
    gateway->submit(spec.id, {"", {"POST", "/charge", "", R"({"card":1,"amount":2})"}},
                    Await::kReply, [](const Answer&) {});
    world.scheduler.run_for(1s);
  }
};

TEST_F(ArchivedCalls, StillWaitUnderAnEtcdThatHasForgottenTheArchivers) {
  charge();
  ASSERT_EQ(calls_placed, 1);
  last_call.on_end({.status = 200});
  change([](Assignment& next) { next.archivers = {{"a1", "a1:1"}}; });
  pass_a_checkpoint();

  assignment.archivers.clear();
  start_gateway();
  ASSERT_TRUE(reaches(GuestState::kServing));
  charge();
  EXPECT_EQ(calls_placed, 1);
  EXPECT_GT(report().archive.value.lag, 500ms);
}

// The test is the archiver, and only notes when entries come.
class ArchiveBatches : public Stage {
 protected:
  void SetUp() override {
    Stage::SetUp();
    call();
    change([](Assignment& next) { next.archivers = {{"a1", "a1:1"}}; });
    world.scheduler.run_for(300ms);
  }
  void TearDown() override {
    archiver_.loop.stop();
    Stage::TearDown();
  }

  // It is sent just after a batch has gone.
  Duration time_to_archive(size_t body_size) {
    return time_to_archive({"GET", "/", "", Bytes(body_size, 'x')});
  }
  Duration time_to_archive(const Request& timed) {
    sim::Instant sent{};
    for (const Request& request : {Request{"GET", "/"}, timed}) {
      sent = world.scheduler.now();
      inputs_came_ = false;
      gateway->submit(spec.id, {"", request}, Await::kReply, [](const Answer&) {});
      EXPECT_TRUE(world.scheduler.run_until([&] { return inputs_came_; }, 1s));
    }
    return world.scheduler.now() - sent;
  }

  // The gateway is stalled, so it hears of that in the turn in which the next batch is due.
  bool is_archived_if_given_up_in_a_stall() {
    time_to_archive(1);
    inputs_came_ = false;
    call();
    EXPECT_FALSE(inputs_came_);
    gateway_process->loop.pause_for(ArchiveLinks::kBatchPeriod);
    gateway_process->loop.defer([this] { gateway->unassign(spec.id); });
    return world.scheduler.run_until([&] { return inputs_came_; }, 1s);
  }

  // It confirms nothing, so it is owed all the entries each time that its link opens.
  Index first_entry_after_losing_the_link() {
    link_.reset();
    has_hello_ = false;
    first_entry_ = 0;
    EXPECT_TRUE(world.scheduler.run_until([&] { return first_entry_ > 0; }, 2s));
    return first_entry_;
  }

  unsigned hurries = 0;

 private:
  void accept(std::unique_ptr<Link> link) {
    link_ = std::move(link);
    link_->start({std::bind_front(&ArchiveBatches::on_frame, this), [] {}});
    link_->send(
        encode(archive::ForGuest<archive::ToGateway>{.message = archive::SetView{1, {{"a1", 1}}}}));
  }
  void on_frame(const SharedBytes& frame) {
    if (!std::exchange(has_hello_, true)) return;
    for (Decoder decoder(frame); !decoder.at_end();) {
      const auto [succession, guest, epoch, message] =
          decoder.take<archive::ForGuest<archive::FromGateway>>();
      if (std::holds_alternative<archive::AskHead>(message))
        link_->send(encode(succession, guest, epoch, archive::ToGateway(archive::Head{})));
      if (std::holds_alternative<archive::OpenFeed>(message))
        link_->send(encode(succession, guest, epoch, archive::ToGateway(archive::StoredLog{})));
      hurries += std::holds_alternative<archive::HurryEntries>(message);
      if (const auto* saved = std::get_if<archive::SavedEntries>(&message)) {
        inputs_came_ |= std::ranges::any_of(*saved->packed.unpack(), &protocol::Entry::is_batch);
        if (first_entry_ == 0) first_entry_ = saved->first;
      }
    }
  }

  sim::Process archiver_{world, "a1"};
  std::unique_ptr<Listener> listener_ =
      archiver_.network.listen("a1:1", std::bind_front(&ArchiveBatches::accept, this)).value();
  std::unique_ptr<Link> link_;
  bool has_hello_ = false;
  bool inputs_came_ = false;
  Index first_entry_ = 0;
};

TEST_F(ArchiveBatches, WaitForTheirPeriodUnlessTheyAreLarge) {
  for (const size_t size : {8 << 10, 64 << 10}) {
    const Duration took = time_to_archive(size);
    EXPECT_GT(took, 200ms);
    EXPECT_LT(took, 300ms);
  }
  EXPECT_LT(time_to_archive(512 << 10), 50ms);
  EXPECT_EQ(hurries, 0u);
}

TEST_F(ArchiveBatches, LeaveThoughTheirGuestWasTheGatewaysLast) {
  EXPECT_TRUE(is_archived_if_given_up_in_a_stall());
}

class ArchiveBatchesOfACaller : public ArchiveBatches {
 protected:
  ArchiveBatchesOfACaller() {
    spec.name = "checkout";
    spec.env = {"ISSUER_URL=http://issuer.test/"};
    spec.mips = 10;  // So its call comes some ticks after the request's entry has been packed.
  }
};

TEST_F(ArchiveBatchesOfACaller, LeaveOnceACallWaitsForThem) {
  const Bytes charge = R"({"card":1,"amount":2,"note":")" + Bytes(32 << 10, 'x') + "\"}";
  EXPECT_LT(time_to_archive({"POST", "/charge", "", charge}), 150ms);
  EXPECT_EQ(hurries, 1u);
}

TEST_F(ArchiveBatches, AreKeptForAnArchiverThatHasJustLostItsLink) {
  const Index first = first_entry_after_losing_the_link();
  for (int count = 0; count < 10; ++count) time_to_archive(512 << 10);
  EXPECT_EQ(first_entry_after_losing_the_link(), first);
}

}  // namespace
}  // namespace tercet::gateway
