#include "protocol/follower/log_record.h"

#include "common/base/overloaded.h"

namespace tercet::protocol {

bool replay(FollowerLog& log, LogRecord record, Ticket ticket) {
  if (const auto* entry = std::get_if<Entry>(&record); entry && entry->index == 0) return false;
  std::visit(Overloaded{[&](Entry& entry) {
                          log.drop_after(entry.index - 1);
                          if (entry.index != log.last() + 1) log.restart_at(entry.index);
                          const FollowerNote note{.ticket = ticket, .epoch = entry.epoch};
                          log.append(std::move(entry), note);
                          log.whole = true;
                        },
                        [&](const Proposal& proposal) {
                          if (!log.contains(proposal.batch)) return;
                          log.note(proposal.batch).proposal = proposal.time;
                        },
                        [&](Reset) { log = {}; },
                        [&](Wholeness wholeness) { log.whole = wholeness.whole; }},
             record);
  return true;
}

Ticket write_whole(const FollowerLog& log, const std::function<Ticket(const LogRecord&)>& write) {
  write(Reset{});
  for (Index index = log.first(); index <= log.last(); ++index) {
    write(log[index]);
    if (const auto& time = log.note(index).proposal) write(Proposal{index, *time});
  }
  return write(Wholeness{log.whole});
}

}  // namespace tercet::protocol
