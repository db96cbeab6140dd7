#include "common/base/codec.h"
#include "stage.h"

namespace tercet::gateway {
namespace {

class ArchivedCalls : public Stage {
 protected:
  ArchivedCalls() {
    spec.name = "checkout";
    spec.env = {"ISSUER_URL=http://issuer.test/"};
    assignment.format = Format::kFourth;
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
  ArchiveBatches() { assignment.format = std::max(spec.format, Format::kFourth); }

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

  // It confirms nothing, so it is owed all the entries each time that its link opens.
  Index first_entry_after_losing_the_link() {
    link_.reset();
    has_hello_ = false;
    first_entry_ = 0;
    EXPECT_TRUE(world.scheduler.run_until([&] { return first_entry_ > 0; }, 2s));
    return first_entry_;
  }

 private:
  void accept(std::unique_ptr<Link> link) {
    link_ = std::move(link);
    link_->start({std::bind_front(&ArchiveBatches::on_frame, this), [] {}});
  }
  void on_frame(const SharedBytes& frame) {
    if (!std::exchange(has_hello_, true)) return;
    for (Decoder decoder(frame); !decoder.at_end();) {
      const auto [succession, guest, epoch, message] =
          decoder.take<archive::ForGuest<archive::FromGateway>>();
      if (std::holds_alternative<archive::OpenFeed>(message))
        link_->send(encode(succession, guest, epoch, archive::ToGateway(archive::StoredLog{})));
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

TEST_F(ArchiveBatches, WaitForTheirPeriodUnlessTheyHave512KiB) {
  for (const size_t size : {8 << 10, 32 << 10}) {
    const Duration took = time_to_archive(size);
    EXPECT_GT(took, 200ms);
    EXPECT_LT(took, 300ms);
  }
  // An open bug: that of a guest of format 3 waits all the same.
  const Duration took = time_to_archive(512 << 10);
  EXPECT_EQ(took < 50ms, spec.format >= Format::kFourth);
  EXPECT_LT(took, 300ms);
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
}

TEST_F(ArchiveBatches, AreKeptForAnArchiverThatHasJustLostItsLink) {
  const Index first = first_entry_after_losing_the_link();
  for (int count = 0; count < 10; ++count) time_to_archive(512 << 10);
  EXPECT_EQ(first_entry_after_losing_the_link(), first);
}

}  // namespace
}  // namespace tercet::gateway
