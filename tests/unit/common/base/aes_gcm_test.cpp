#include "common/base/aes_gcm.h"

#include <gtest/gtest.h>

namespace tercet {
namespace {

// A disk may be moved to a machine with another processor.
TEST(AesGcmTest, BothLibrariesSealAlikeAndRefuseADamagedText) {
  const AesGcm::Key key{1, 2, 3};
  const AesGcm::Nonce nonce{4, 5, 6};
  const AesGcm usual(key), portable(key, /*is_fast=*/false);
  for (const size_t size : {0, 1, 16, 1000, 70'001}) {
    const ByteView header = size % 2 == 0 ? "" : "header";
    const Bytes text(size, 't');
    Bytes sealed = text + Bytes(AesGcm::kTagSize, '\0'), by_portable = sealed;
    usual.seal(nonce, header, sealed);
    portable.seal(nonce, header, by_portable);
    ASSERT_EQ(sealed, by_portable);

    Bytes damaged = sealed;
    damaged[size / 2] ^= 1;
    for (const AesGcm* cipher : {&usual, &portable}) {
      Bytes opened(size, '\0');
      EXPECT_TRUE(cipher->open(nonce, header, sealed, opened.data()));
      EXPECT_EQ(opened, text);
      EXPECT_FALSE(cipher->open(nonce, header, damaged, opened.data()));
    }
  }
}

}  // namespace
}  // namespace tercet
