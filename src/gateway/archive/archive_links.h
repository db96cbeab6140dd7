// A gateway's links to archivers. Each carries the messages of all the guests that the two share.

#pragma once

#include <map>

#include "common/runtime/lifetime.h"
#include "common/runtime/loop.h"
#include "common/runtime/network.h"
#include "protocol/archive/messages.h"

namespace tercet::gateway {

class ArchiveLinks {
 public:
  // Entries that no output waits for are sent this often, so that all guests share one sync.
  static constexpr Duration kBatchPeriod = 250ms;

  // None of these may subscribe or unsubscribe.
  class Subscriber {
   public:
    virtual void on_message(const ArchiverAddress& from, Epoch epoch,
                            const archive::ToGateway& message) = 0;
    virtual void on_link_lost(const ArchiverAddress& archiver) = 0;
    // Answers that did not count together may do so now.
    virtual void on_view_changed() = 0;
    virtual void on_batch_due() = 0;

   protected:
    ~Subscriber() = default;
  };

  ArchiveLinks(Loop& loop, Network& network);

  void subscribe(GuestId guest, Subscriber& subscriber);
  void unsubscribe(GuestId guest, const Subscriber& subscriber);

  // It leaves at the end of this turn of the loop.
  void send(const ArchiverAddress& to, const GuestSpec& guest, Epoch epoch,
            const archive::FromGateway& message);
  // As ArchiveFeed's. A part of the period's batch that is due within a tick is packed now.
  void on_frames_sent();
  bool is_congested(const ArchiverAddress& archiver) const;
  // It has said so on its present link.
  bool counts(const ArchiverAddress& archiver) const;
  // The size of their set, if what these archivers have said on their present links is the word
  // of most of it.
  std::optional<size_t> find_majority(std::span<const ArchiverAddress* const> archivers) const;

 private:
  struct Channel {
    std::unique_ptr<Link> link;
    archive::SetView view;
    Bytes frame;
    unsigned silent_periods = 0;
  };

  Channel& channel_to(const ArchiverAddress& archiver);
  void on_frame(const ArchiverAddress& from, const SharedBytes& frame);
  void close(ArchiverAddress archiver);
  void request_flush();
  void flush();
  void set_timer(RealTime when);
  void on_period();
  void send_part_of_batch();

  Loop& loop_;
  Network& network_;
  std::map<GuestId, Subscriber*> subscribers_;
  std::map<ArchiverAddress, Channel> channels_;
  bool is_flush_requested_ = false;
  RealTime next_period_;
  RealTime timer_set_for_;
  std::optional<GuestId> next_in_batch_;  // While a period's batch is being sent.
  std::unique_ptr<Timer> timer_;          // While there are subscribers.
  Lifetime lifetime_;
};

}  // namespace tercet::gateway
