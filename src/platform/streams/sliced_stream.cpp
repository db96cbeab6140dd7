#include "platform/streams/sliced_stream.h"

#include <utility>

namespace tercet::net {

SlicedStream::SlicedStream(Loop& loop, std::unique_ptr<Stream> below)
    : loop_(loop), below_(std::move(below)) {
  below_->start(*this);
}

void SlicedStream::write(ByteView head, ByteView body) {
  if (head.size() <= kSlice && can_write_now(body)) return below_->write(head, body);
  enqueue(Bytes(head));
  enqueue(Bytes(body));
}

void SlicedStream::write_owned(ByteView head, Bytes body) {
  if (head.size() <= kSlice && can_write_now(body)) return below_->write(head, body);
  enqueue(Bytes(head));
  enqueue(std::move(body));
}

void SlicedStream::write_shared(const SharedBytes& bytes) {
  if (bytes.size() <= kSlice) return write(bytes.view());
  waiting_bytes_ += bytes.size();
  waiting_.push_back({.shared = bytes});
  continue_soon();
}

void SlicedStream::finish() {
  finishing_ = true;
  if (waiting_.empty()) below_->finish();
}

void SlicedStream::on_drained() { waiting_.empty() ? reader_->on_drained() : continue_soon(); }

void SlicedStream::on_error(ByteView reason) {
  failed_ = true;
  reader_->on_error(reason);
}

// Small pieces are joined, so that they share a system call.
void SlicedStream::enqueue(Bytes bytes) {
  if (bytes.empty()) return;
  waiting_bytes_ += bytes.size();
  if (!waiting_.empty() && waiting_.back().view().size() + bytes.size() <= kSlice) {
    waiting_.back().owned += bytes;
  } else {
    waiting_.push_back({std::move(bytes)});
  }
  continue_soon();
}

void SlicedStream::continue_soon() {
  if (below_->backlog() > 0 || std::exchange(continuing_, true)) return;
  loop_.defer(lifetime_.guard([this] {
    continuing_ = false;
    if (!failed_) write_slice();
  }));
}

void SlicedStream::write_slice() {
  for (size_t room = kSlice; room > 0 && !waiting_.empty();) {
    const ByteView part = waiting_.front().view().substr(written_, room);
    below_->write(part);
    room -= part.size();
    waiting_bytes_ -= part.size();
    written_ += part.size();
    if (written_ < waiting_.front().view().size()) continue;
    waiting_.pop_front();
    written_ = 0;
  }
  if (!waiting_.empty()) return continue_soon();
  if (finishing_) below_->finish();
  if (backlog() == 0) reader_->on_drained();
}

}  // namespace tercet::net
