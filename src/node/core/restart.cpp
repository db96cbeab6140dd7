#include "node/core/restart.h"

#include <unistd.h>

#include <cerrno>
#include <cstring>
#include <filesystem>
#include <fstream>
#include <string>
#include <vector>

#include "platform/os/core_pin.h"

namespace tercet::node {

Error restart_process() {
  std::vector<std::string> words;
  std::ifstream command_line("/proc/self/cmdline");
  for (std::string word; std::getline(command_line, word, '\0');) words.push_back(word);
  std::vector<char*> arguments;
  for (std::string& word : words) arguments.push_back(word.data());
  arguments.push_back(nullptr);

  net::unpin_this_thread();
  // By its own name, which the process then keeps. Else the file has been replaced meanwhile.
  std::error_code unknown;
  ::execv(std::filesystem::read_symlink("/proc/self/exe", unknown).c_str(), arguments.data());
  ::execv("/proc/self/exe", arguments.data());
  return {fmt::format("cannot restart: {}. Start this node again", std::strerror(errno))};
}

}  // namespace tercet::node
