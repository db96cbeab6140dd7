// A host's log, in which every record has a ticket of its own.
#pragma once

#include <gtest/gtest.h>

#include <vector>

#include "protocol/follower/durable_log.h"

namespace tercet::protocol {

class FakeDisk : public LogWriter {
 public:
  virtual ~FakeDisk() = default;

  Ticket write(const LogRecord& record) override {
    records_.push_back(record);
    return last_ticket();
  }
  Ticket last_ticket() const { return records_.size(); }

  // What a restarted host would find.
  FollowerLog read_back() const {
    FollowerLog log;
    for (const LogRecord& record : records_) EXPECT_TRUE(replay(log, record, 0));
    return log;
  }

 private:
  std::vector<LogRecord> records_;
};

}  // namespace tercet::protocol
