// What the host functions that touch a listening guest's sockets have in common.
#pragma once

#include "guest/process/file_calls.h"

namespace tercet::guest {

// A server's own two sockets follow the standard streams and all that is preopened.
inline uint32_t listener_descriptor(Format format) { return 4 + count_random_devices(format); }
inline uint32_t events_descriptor(Format format) { return listener_descriptor(format) + 1; }

// What a call that has nothing to return yet could be woken by.
struct Interest {
  std::optional<SocketTable::Socket> connection;  // An idle one.
  bool listener = false;
  bool events = false;
  bool minds_events = false;  // It will take them, however late: see docs/languages.md.
  bool has_input = false;     // The same call has found something else to read.
};

void charge_for_socket_call(ProcessContext& context);
// The virtual time of that long after the present call was first made.
VirtualTime deadline_of_call(const ProcessContext& context, uint64_t nanoseconds);
// Blocks the process, or returns false if the call is to give up now. Even a call whose deadline
// has passed may block once, so that an input which is due already can reach it.
bool block_for(ProcessContext& context, const Interest& interest, VirtualTime deadline);
// The same for tercet.wait.
void block_for_event(ProcessContext& context, VirtualTime deadline);
// Stops the process for no time, so that it can be taken back to just before it saw the request.
void block_before_first_read(ProcessContext& context, SocketTable::Socket socket);

// For fd_read and fd_write, with their arguments.
files::Outcome<> read_socket(ProcessContext& context, Arguments arguments);
files::Outcome<> write_socket(ProcessContext& context, Arguments arguments);
void close_socket(ProcessContext& context, SocketTable::Socket socket);

}  // namespace tercet::guest
