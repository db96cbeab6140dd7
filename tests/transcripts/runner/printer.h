// Turns what happens into a transcript's lines. It prints only the topics that the story has asked
// for, so that a change to the protocol rewrites only the stories that are about it.
#pragma once

#include <set>
#include <span>
#include <string>

#include "protocol/core/messages.h"

namespace tercet::transcript {

// In milliseconds.
std::string text_of(VirtualTime time);

class Printer {
 public:
  // Topics, and perhaps hosts: the other hosts are then left out. See README.md.
  void show(std::span<const std::string> words);
  void set_time(VirtualTime time) { time_ = time; }

  // `who` is a host or the gateway.
  void print(const std::string& topic, const std::string& who, const std::string& text);
  void print_arrival(const HostId& to, const protocol::ToFollower& message);
  void print_arrival(const HostId& from, const protocol::ToSequencer& message);
  void print_always(const std::string& who, const std::string& text);

  const std::string& lines() const { return lines_; }
  void clear() { lines_.clear(); }

 private:
  bool shows(const std::string& topic, const std::string& who) const;
  std::string describe(const HostId& from, const protocol::Progress& progress) const;

  std::set<std::string> topics_;
  std::set<std::string> hosts_;
  VirtualTime time_;
  std::string lines_;
};

}  // namespace tercet::transcript
