// One guest's line to its node's record, which is usually switched off.
#pragma once

#include "common/base/hash.h"
#include "common/model/record.h"

namespace tercet::protocol {

class Witness {
 public:
  explicit Witness(GuestId guest) : guest_(guest) {}

  void set_recorder(record::Recorder* recorder) {
    recorder_ = recorder && recorder->follows(guest_) ? recorder : nullptr;
  }

  // Lets a caller skip an event that is costly to make.
  bool listening() const { return recorder_ != nullptr; }
  void saw(const record::Event& event) const {
    if (recorder_) recorder_->record(guest_, event);
  }

 private:
  GuestId guest_;
  record::Recorder* recorder_ = nullptr;
};

inline record::Produced describe(const Output& output) {
  return {output.kind, output.id, output.at, checksum(output.payload.view())};
}

}  // namespace tercet::protocol
