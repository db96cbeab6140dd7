// A connection's bytes. TCP, TLS and injected faults are layers with this one interface, and links
// and HTTP stand on whichever is on top.
#pragma once

#include "common/base/bytes.h"
#include "platform/loop/priority.h"
#include "platform/streams/source.h"

struct ssl_st;

namespace tercet::net {

// Of thousands of connections, each has left the processor's cache by the time that it is needed.
template <class T>
void prefetch_object(const T& object) {
  constexpr size_t kLine = 64;
  for (size_t at = 0; at < sizeof object; at += kLine) {
    __builtin_prefetch(reinterpret_cast<const char*>(&object) + at, 1);
  }
}

// Destroying a stream closes it, and no callback follows. That is allowed inside its callbacks.
// No callback is made from inside a call.
class Stream {
 public:
  class Reader {
   public:
    // The view lasts only for the call.
    virtual void on_bytes(ByteView bytes) = 0;
    // A hint that on_bytes() will soon follow, so it is time to fetch what that needs.
    virtual void prefetch() const {}
    // There was a backlog, and now there is none.
    virtual void on_drained() {}
    virtual void on_held_changed() {}
    // Of a stream that was is_connecting(). It must not be destroyed from here.
    virtual void on_connected() {}
    // The peer will send no more, but may still be reading.
    virtual void on_end() { on_error("the peer closed the connection"); }
    // No callback follows.
    virtual void on_error(ByteView reason) = 0;

   protected:
    ~Reader() = default;
  };

  virtual ~Stream() = default;

  // Before control returns to the loop. May be called again, to hand the stream on.
  virtual void start(Reader& reader) = 0;
  // Writes both at once if it can, and keeps a copy of the rest. Allowed while connecting.
  virtual void write(ByteView head, ByteView body = {}) = 0;
  // The same. A stream that queues may keep `bytes`, and not copy them.
  virtual void write_shared(const SharedBytes& bytes) { write(bytes.view()); }
  // Bytes written that the kernel has not yet taken.
  virtual size_t backlog() const = 0;
  // The memory that it takes for what has come and cannot be delivered yet.
  virtual size_t held() const { return 0; }
  // Asks the kernel whether bytes, an end or an error have come that the loop has yet to deliver.
  virtual bool has_unread() const { return false; }
  virtual void set_reading(bool reading) = 0;
  // Hints, which a layer may ignore.
  virtual void join(Party) {}
  virtual void limit_each_read(size_t /*bytes*/) {}
  virtual void prefetch_for_writing() const {}
  // False but in the layer of TCP.
  virtual bool is_connecting() const { return false; }
  // If true, none of the bytes that were written can have reached the peer.
  virtual bool has_never_opened() const { return is_connecting(); }
  // See Link::is_acknowledged().
  virtual bool is_acknowledged() const { return false; }
  // Null but in the layer of TLS. Ask only once bytes have come.
  virtual ssl_st* tls_session() const { return nullptr; }
  // Tells the peer, after the backlog, that no more will come.
  virtual void finish() = 0;

  // Both are set only in the layer that an Acceptor hands over.
  ClientSource source = ClientSource::kUnknown;
  std::string client_ip;
};

}  // namespace tercet::net
