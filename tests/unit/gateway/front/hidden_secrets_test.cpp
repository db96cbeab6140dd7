#include "gateway/main/hidden_secrets.h"

#include <gtest/gtest.h>

namespace tercet::gateway {
namespace {

TEST(HiddenSecrets, NoPartOfASecretIsShown) {
  GuestSpec spec{};
  spec.secrets.value = {{GuestSecret::Kind::kForProgram, "bank", "sk/12345\n"}};
  const HiddenSecrets secrets(spec);
  EXPECT_EQ(secrets.in_text("?key=sk%2F12345", 100), "?key=[secret bank]");
  for (const ByteView spelling : {"sk\\/12345", "c2svMTIzNDU", "736b2f3132333435"})
    EXPECT_EQ(secrets.in_text(spelling, 100), "[secret bank]");
  EXPECT_EQ(secrets.in_text("key=sk/12345&again=sk/12345", 8), "key=[secret bank]");
  EXPECT_EQ(secrets.in_headers("Authorization: Basic c2s=\r\nX-Key: sk/12345\r\n", 100),
            "Authorization: [hidden]\r\nX-Key: [secret bank]\r\n");
}

}  // namespace
}  // namespace tercet::gateway
