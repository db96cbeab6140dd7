#include "platform/http/headers.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_split.h>
#include <gtest/gtest.h>

#include <random>
#include <set>

namespace tercet::http {
namespace {

Bytes without_blanks(Bytes text) {
  text.erase(0, text.find_first_not_of(" \t"));
  return text.erase(text.find_last_not_of(" \t") + 1);
}

// The rule of append_end_to_end(), as plainly as it can be said.
Bytes plain_end_to_end(const Bytes& headers) {
  std::set<Bytes> dropped = {"connection",
                             "content-length",
                             "expect",
                             "keep-alive",
                             "proxy-authenticate",
                             "proxy-authorization",
                             "proxy-connection",
                             "te",
                             "trailer",
                             "transfer-encoding",
                             "upgrade"};
  std::vector<std::pair<Bytes, Bytes>> lines;
  bool has_list = false;
  for (Bytes line : std::vector<Bytes>(absl::StrSplit(headers, '\n'))) {
    if (line.ends_with('\r')) line.pop_back();
    const std::pair<Bytes, Bytes> parts = absl::StrSplit(line, absl::MaxSplits(':', 1));
    const auto& [name, value] = lines.emplace_back(parts.first, without_blanks(parts.second));
    if (absl::AsciiStrToLower(name) != "connection" || std::exchange(has_list, true)) continue;
    for (const Bytes& item : std::vector<Bytes>(absl::StrSplit(value.substr(0, 128), ',')))
      dropped.insert(
          absl::AsciiStrToLower(without_blanks(item.substr(0, item.find_first_of(";=")))));
  }
  Bytes kept;
  for (const auto& [name, value] : lines) {
    const auto is_of_token = [](char letter) {
      return absl::ascii_isalnum(letter) || Bytes("!#$%&'*+-.^_`|~").find(letter) != Bytes::npos;
    };
    const auto is_control = [](char letter) {
      return absl::ascii_iscntrl(letter) && letter != '\t';
    };
    if (!name.empty() && std::ranges::all_of(name, is_of_token) &&
        std::ranges::none_of(value, is_control) && !dropped.contains(absl::AsciiStrToLower(name)))
      kept.append(name).append(": ").append(value).append("\r\n");
  }
  return kept;
}

TEST(EndToEndHeaders, AreThoseOfThePlainRuleWhateverTheBytes) {
  const std::vector<Bytes> names = {"Connection",
                                    "TE",
                                    "te",
                                    "tf",
                                    "Keep-Alive",
                                    "keep-alivf",
                                    "Content-Length",
                                    "Content-Type",
                                    "Expect",
                                    "Upgrade",
                                    "Trailer",
                                    "Transfer-Encoding",
                                    "Proxy-Connection",
                                    "Proxy-Authenticate",
                                    "PROXY-AUTHORIZATION",
                                    "A",
                                    "b",
                                    ""};
  const std::vector<Bytes> values = {"",
                                     "a",
                                     "B, x;y",
                                     "close",
                                     "two words",
                                     Bytes(7, 'v'),
                                     Bytes(8, 'v'),
                                     Bytes(17, 'v'),
                                     Bytes(40, '\xe9')};
  const std::vector<Bytes> colons = {": ", ": ", ": ", ":", ":\t ", " : "};
  const std::vector<Bytes> ends = {"\r\n", "\r\n", "\r\n", "\n", " \r\n", "\r\r\n", ""};
  std::mt19937 random(1);
  const auto any = [&](const std::vector<Bytes>& texts) { return texts[random() % texts.size()]; };
  for (int round = 0; round < 100'000; ++round) {
    Bytes headers;
    for (size_t lines = random() % 6; lines > 0; --lines)
      for (const auto* parts : {&names, &colons, &values, &ends}) headers += any(*parts);
    if (!headers.empty() && round % 2 == 0)
      headers[random() % headers.size()] = static_cast<char>(round / 2);
    Bytes out = "before";
    append_end_to_end(out, headers);
    ASSERT_EQ(out, "before" + plain_end_to_end(headers)) << headers;
  }
}

TEST(HeaderNames, AreAlikeOnlyIfTheyDifferInTheCaseOfLetters) {
  for (int one = 0; one < 256; ++one) {
    for (int other = 0; other < 256; ++other) {
      const Bytes name = "x-long-name-" + Bytes(1, static_cast<char>(one));
      ASSERT_EQ(Header{name}.is("X-Long-Name-" + Bytes(1, static_cast<char>(other))),
                absl::ascii_tolower(one) == absl::ascii_tolower(other));
    }
  }
}

}  // namespace
}  // namespace tercet::http
