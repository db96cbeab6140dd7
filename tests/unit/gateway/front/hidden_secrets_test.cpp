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

TEST(HiddenSecrets, TheLongestIsHiddenAmongManyThatBeginAlike) {
  GuestSpec spec{};
  for (const char* value : {"key1", "key10", "key100", "key11", "key2"})
    spec.secrets.value.push_back(
        {GuestSecret::Kind::kForProgram, fmt::format("{}", value + 3), value});
  EXPECT_EQ(HiddenSecrets(spec).in_text("key101 key100 key12 key3 key", 100),
            "[secret 10]1 [secret 100] [secret 1]2 key3 key");
}

TEST(HiddenSecrets, AShortSecretWithALongNameDoesNotSwellTheText) {
  GuestSpec spec{};
  spec.secrets.value = {{GuestSecret::Kind::kForProgram, std::string(64, 'n'), "a"}};
  EXPECT_LT(HiddenSecrets(spec).in_text(Bytes(2000, 'a'), 2000).size(), 5000u);
}

}  // namespace
}  // namespace tercet::gateway
