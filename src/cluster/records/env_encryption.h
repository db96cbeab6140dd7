// Keeps a guest's environment and its GuestSecrets out of etcd. Below, the first stands for both.
//
// etcd's files keep old values long after they are deleted and compacted. So neither the
// environment nor its key may ever be there. The leader draws the key at the deployment, and nodes
// pass it over their links: see EnvKeyRing. It is durable only on hosts' disks, and a stop
// destroys it. So it lasts exactly as long as the guest's data does:
//
//   1. Before etcd lists the guest, a quorum of its seats store the key as they do its module.
//   2. Its first seats start only with the key, and so have it in their logs' replica configs.
//   3. Only once they have started are the first copies wiped.
#pragma once

#include "common/spec/spec.h"

namespace tercet::cluster {

constexpr size_t kEnvKeySize = 32;

// Requires that the environment is not encrypted. An empty key takes the guest's away.
void set_env_key(GuestSpec& spec, Bytes key);
// What etcd holds of a spec: it has no key, and each revision's environment is encrypted. The same
// spec always gives the same bytes, whether or not decrypt_env() has been applied.
Bytes stored_spec(const GuestSpec& spec);

// The hash by which hosts' shelves know the key. Empty if the guest has none.
std::string env_key_name(const GuestSpec& spec);

// The guest has a key, which this copy of its spec lacks.
bool lacks_env_key(const GuestSpec& spec);
// And needs it: no replica may run under this copy.
bool is_env_encrypted(const GuestSpec& spec);
// False, with nothing changed, unless that is the guest's key.
bool decrypt_env(GuestSpec& spec, ByteView key);

// A backup outlives its guest's key, so there the secrets are under one that follows from the
// controllers' own and the tenant's name. Both give nothing if that key is empty, or is another.
Bytes encrypt_for_backup(const std::vector<GuestSecret>& secrets, ByteView cluster_key,
                         ByteView tenant);
std::vector<GuestSecret> decrypt_from_backup(Bytes encrypted, ByteView cluster_key,
                                             ByteView tenant);

}  // namespace tercet::cluster
