// A layer that writes a large message a slice at a time, with a turn of the loop in between. To
// encrypt and send a megabyte at once would keep the loop from its timers for half a millisecond.
#pragma once

#include <list>
#include <memory>

#include "common/runtime/lifetime.h"
#include "common/runtime/loop.h"
#include "platform/streams/stream.h"

namespace tercet::net {

class SlicedStream final : public Stream, private Stream::Reader {
 public:
  static constexpr size_t kSlice = 64 << 10;

  SlicedStream(Loop& loop, std::unique_ptr<Stream> below);

  void start(Stream::Reader& reader) override { reader_ = &reader; }
  void write(ByteView head, ByteView body = {}) override;
  // The same, but `body` is never copied.
  void write_owned(ByteView head, Bytes body);
  void write_shared(const SharedBytes& bytes) override;
  size_t backlog() const override { return waiting_bytes_ + below_->backlog(); }
  size_t held() const override { return below_->held(); }
  bool has_unread() const override { return below_->has_unread(); }
  void set_reading(bool reading) override { below_->set_reading(reading); }
  void join(Party party) override { below_->join(party); }
  void prefetch_for_writing() const override {
    prefetch_object(*this);
    below_->prefetch_for_writing();
  }
  bool is_acknowledged() const override { return below_->is_acknowledged(); }
  void finish() override;

 private:
  void on_bytes(ByteView bytes) override { reader_->on_bytes(bytes); }
  void prefetch() const override {
    if (reader_) reader_->prefetch();
  }
  void on_drained() override;
  void on_held_changed() override { reader_->on_held_changed(); }
  void on_end() override { reader_->on_end(); }
  void on_error(ByteView reason) override;

  bool can_write_now(ByteView body) const { return waiting_.empty() && body.size() <= kSlice; }
  void enqueue(Bytes bytes);
  void continue_soon();
  void write_slice();

  Loop& loop_;
  const std::unique_ptr<Stream> below_;
  Stream::Reader* reader_ = nullptr;
  struct Waiting {
    Bytes owned;
    SharedBytes shared;  // In its place.

    ByteView view() const { return shared.empty() ? ByteView(owned) : shared.view(); }
  };
  std::list<Waiting> waiting_;
  size_t written_ = 0;  // Of the first that waits.
  size_t waiting_bytes_ = 0;
  bool continuing_ = false;
  bool finishing_ = false;
  bool failed_ = false;
  Lifetime lifetime_;
};

}  // namespace tercet::net
