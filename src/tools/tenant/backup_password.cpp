#include "tools/tenant/backup_password.h"

#include <sodium.h>

#include <algorithm>
#include <array>
#include <cstring>

#include "cluster/api/token_text.h"
#include "common/base/check.h"
#include "tools/tenant/secrets.h"

namespace tercet::cli {
namespace {

constexpr ByteView kEncryptedMagic = "TercetBx";

// It follows the magic, and the encrypted backup follows it.
struct EncryptionHeader {
  std::array<unsigned char, crypto_pwhash_SALTBYTES> salt;
  std::array<unsigned char, crypto_secretbox_NONCEBYTES> nonce;
  std::array<unsigned char, crypto_secretbox_MACBYTES> mac;
};

using BackupKey = std::array<unsigned char, crypto_secretbox_KEYBYTES>;

Result<BackupKey> derive_backup_key(const std::string& password, const EncryptionHeader& header) {
  constexpr unsigned kPasses = 3;
  constexpr size_t kMemory = 64 << 20;
  TERCET_CHECK(sodium_init() >= 0);
  BackupKey key;
  if (crypto_pwhash(key.data(), key.size(), password.data(), password.size(), header.salt.data(),
                    kPasses, kMemory, crypto_pwhash_ALG_ARGON2ID13) != 0)
    return fail("there is not enough memory to derive a key from the password");
  return key;
}

}  // namespace

void BackupPassword::add_option(Command command) {
  command.option("--password-file", &file_, "The backup is encrypted under this file's first line")
      .not_empty()
      .value_name("FILE");
}

void BackupPassword::add_options_for_writing(Command command) {
  add_option(command);
  command.flag("--plain", is_plain_, "Write it unencrypted, even if the guest has secrets");
}

Result<> BackupPassword::check_may_write(const api::GuestView& guest) const {
  // The other kinds never reach its memory, and its settings are encrypted under the cluster's key.
  const bool may_hold_secrets =
      std::ranges::count(guest.secrets, "secret", &api::SecretView::kind) > 0;
  if (!may_hold_secrets || was_given() || is_plain_) return {};
  return fail(
      "{} has secrets, which its backup would hold in the clear: give --password-file FILE to "
      "encrypt it, or --plain",
      guest.name);
}

Result<> BackupPassword::read() {
  if (!was_given()) return {};
  if (is_plain_) return fail("give only one of --password-file and --plain");
  const Result<Bytes> text = read_secret(file_);
  TERCET_TRY(text);
  password_ = api::first_line_of(*text);
  undecoded_ = text->substr(0, text->find_first_of("\r\n"));
  if (password_.empty()) return fail("{} holds no password", file_);
  return {};
}

Result<Bytes> BackupPassword::encrypt(Bytes backup) const {
  if (!was_given()) return backup;
  TERCET_CHECK(!password_.empty());
  EncryptionHeader header;
  randombytes_buf(&header, sizeof header);
  const Result<BackupKey> key = derive_backup_key(password_, header);
  TERCET_TRY(key);
  auto* const bytes = reinterpret_cast<unsigned char*>(backup.data());
  crypto_secretbox_detached(bytes, header.mac.data(), bytes, backup.size(), header.nonce.data(),
                            key->data());
  backup.insert(0, Bytes(kEncryptedMagic).append(reinterpret_cast<char*>(&header), sizeof header));
  return backup;
}

Result<Bytes> BackupPassword::decrypt(Bytes file) const {
  if (!file.starts_with(kEncryptedMagic)) {
    if (was_given()) return fail("that file is not encrypted: leave --password-file out");
    return file;
  }
  if (!was_given()) return fail("that backup is encrypted: give its --password-file");
  EncryptionHeader header;
  if (file.size() < kEncryptedMagic.size() + sizeof header) return fail("that backup is cut off");
  std::memcpy(&header, file.data() + kEncryptedMagic.size(), sizeof header);
  file.erase(0, kEncryptedMagic.size() + sizeof header);
  auto* const bytes = reinterpret_cast<unsigned char*>(file.data());
  for (const std::string* password : {&password_, &undecoded_}) {
    const Result<BackupKey> key = derive_backup_key(*password, header);
    TERCET_TRY(key);
    if (crypto_secretbox_open_detached(bytes, bytes, header.mac.data(), file.size(),
                                       header.nonce.data(), key->data()) == 0)
      return file;
  }
  return fail("the password is wrong, or that backup is damaged or cut off");
}

}  // namespace tercet::cli
