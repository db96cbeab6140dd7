#include "tools/tenant/secrets.h"

#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>
#include <nlohmann/json.hpp>

#include <absl/strings/ascii.h>
#include <absl/strings/str_split.h>

#include <algorithm>
#include <iostream>
#include <iterator>

#include <cstdlib>
#include "cluster/api/token_text.h"
#include "common/base/files.h"

namespace tercet::cli {
namespace {

std::string name_of(const std::string& variable) { return variable.substr(0, variable.find('=')); }

// In UTF-8. A random key that happens to end in a line feed is not.
bool is_line_of_text(const Bytes& bytes) {
  const auto printed = [&](auto bad_bytes) {
    return nlohmann::json(bytes).dump(-1, ' ', false, bad_bytes);
  };
  return std::ranges::none_of(bytes, absl::ascii_iscntrl) &&
         printed(nlohmann::json::error_handler_t::ignore) ==
             printed(nlohmann::json::error_handler_t::replace);
}

}  // namespace

void SecretFiles::add_env_option(Command command) {
  command
      .option("--env-file", &env_files_,
              "A file with one K=V a line, or - for stdin. Quotes and spaces stay in V. --env wins")
      .value_name("FILE");
}

void SecretFiles::add_caller_token_options(Command command, std::string& token,
                                           const std::string& help) {
  command.option("--caller-token", &token, help).not_empty();
  command
      .option("--caller-token-file", &caller_token_file_, "A file with that token, or - for stdin")
      .not_empty()
      .value_name("FILE");
}

Result<> SecretFiles::read_env(std::vector<std::string>& env,
                               const std::vector<std::string>& fallbacks) const {
  std::vector<std::string> merged;
  const auto put = [&](const std::string& variable) {
    std::erase_if(merged,
                  [&](const std::string& old) { return name_of(old) == name_of(variable); });
    merged.push_back(variable);
  };
  std::ranges::for_each(fallbacks, put);
  for (const std::string& file : env_files_) {
    const auto variables = read_variables(file);
    TERCET_TRY(variables);
    std::ranges::for_each(*variables, put);
  }
  if (merged.empty()) return {};
  std::ranges::for_each(env, put);
  env = std::move(merged);
  return {};
}

Result<> SecretFiles::read_caller_token(std::string& caller_token, const char* variable) const {
  const auto keep = [&](const std::string& token) { caller_token = token; };
  if (!caller_token_file_.empty()) {
    if (!caller_token.empty()) return fail("give the callers' token or its file, not both");
    return read_token(caller_token_file_).map(keep);
  }
  if (!caller_token.empty()) return api::clean_token("--caller-token", caller_token).map(keep);
  const char* inherited = variable ? std::getenv(variable) : nullptr;
  return inherited ? api::clean_token(variable, inherited).map(keep) : Result<>();
}

Result<std::vector<std::string>> read_variables(const std::string& file) {
  Result<Bytes> text = read_secret(file);
  TERCET_TRY(text);
  if (text->starts_with(api::kByteOrderMark)) text->erase(0, api::kByteOrderMark.size());
  std::vector<std::string> lines = absl::StrSplit(*text, '\n');
  std::vector<std::string> variables;
  for (size_t at = 0; at < lines.size(); ++at) {
    std::string& line = lines[at];
    if (line.ends_with('\r')) line.pop_back();
    absl::StripLeadingAsciiWhitespace(&line);
    if (line.empty() || line.starts_with('#')) continue;
    const std::string name = name_of(line);
    if (name.empty() || name == line || name.find_first_of(" \t") != std::string::npos ||
        line.find('\0') != std::string::npos) {
      return fail("line {} of {} is not KEY=VALUE, with no `export` or space before the =", at + 1,
                  file);
    }
    variables.push_back(std::move(line));
  }
  return variables;
}

Result<Bytes> read_secret(const std::string& file) {
  if (file != "-") return read_file(file);
  static bool stdin_is_spent = false;
  if (std::exchange(stdin_is_spent, true)) return fail("only one of the files can be stdin");
  return Bytes(std::istreambuf_iterator<char>(std::cin), {});
}

Result<api::NamedSecret> read_named_secret(const std::string& name, const std::string& file) {
  const Result<Bytes> value = read_secret(file);
  // The file is not named, since it may be the value itself.
  if (!value)
    return fail("cannot read a secret: give the name of a file that holds it, or - once for stdin");
  // Windows PowerShell writes this for `echo secret > file`. A random key hardly has both ends.
  if (value->starts_with("\xFF\xFE") && value->ends_with(ByteView("\n\0", 2)))
    return fail("the secret {} is text in UTF-16: save it as UTF-8", name);
  Bytes line = value->substr(0, value->find_last_not_of("\r\n") + 1);
  if (line.starts_with("\xEF\xBB\xBF")) line.erase(0, 3);
  return api::NamedSecret{name, absl::Base64Escape(is_line_of_text(line) ? line : *value)};
}

Result<std::string> read_token(const std::string& file) {
  return read_secret(file).and_then(
      [&](ByteView text) { return api::clean_token(file == "-" ? "stdin" : file, text); });
}

}  // namespace tercet::cli
