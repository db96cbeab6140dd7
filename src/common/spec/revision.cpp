#include "common/spec/revision.h"

namespace tercet {

bool needs_restart(const Revision& from, const Revision& to) {
  // A new setting does not compile until it is named here. If a program reads it only as it starts,
  // add it to the result too. Any other takes effect while the program runs.
  const auto& [format, number, module, program_size, env, mips, memory_mib, data_mib, rate_limit,
               bandwidth_mib, key_limit, key_history, key_lifetime, key_headers, allowed_calls,
               caller_token_hash, restart_on_crash, listen, asks_for_four_replicas,
               idempotent_origins, encrypted_env, calls, secrets, encrypted_secrets] = to;
  return module != from.module || env != from.env || encrypted_env != from.encrypted_env ||
         listen != from.listen || memory_mib < from.memory_mib || data_mib < from.data_mib;
}

}  // namespace tercet
