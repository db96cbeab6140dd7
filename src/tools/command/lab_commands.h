// The commands of the second program, tercet-lab. `tercet` lists them, and hands them over.
#pragma once

#include <array>

#include "tools/command/command.h"

namespace tercet::cli {

struct LabCommand {
  const char* name;
  const char* description;

  Command add_to(Command root) const { return root.subcommand(name, description); }
};

inline constexpr LabCommand kPlanCommand{"plan",
                                         "Try a cluster's size on paper, with the real placement"};
inline constexpr LabCommand kBenchCommand{"bench", "Send payments, check every reply, and measure"};
inline constexpr LabCommand kAuditCommand{"audit",
                                          "Check the nodes' own traces against the promises"};
inline constexpr LabCommand kLeakCommand{"leak", "Attack a guest's timing, and measure what leaks"};
inline constexpr LabCommand kDeadlineCommand{
    "deadline", "Measure what each deadline would cost in latency and in slips"};

inline constexpr std::array kLabCommands{kPlanCommand, kBenchCommand, kAuditCommand, kLeakCommand,
                                         kDeadlineCommand};

}  // namespace tercet::cli
