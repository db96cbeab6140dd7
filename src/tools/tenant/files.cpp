// `tercet cp`, `tercet ls` and `tercet rm`.
#include "common/base/files.h"
#include "platform/tls/tls.h"
#include "tools/client/guest_files.h"
#include "tools/command/common.h"
#include "tools/tenant/commands.h"

namespace tercet::cli {
namespace {

struct FileArguments {
  std::string from;
  std::string to;
  std::string authority;
  bool json = false;
};

struct GuestPath {
  std::string guest;
  std::string path;  // Below /data.
};

// As for scp, a slash before the first colon makes it a local path.
bool names_a_guest(const std::string& text) { return text.find(':') < text.find('/'); }

Result<GuestPath> parse_guest_path(const std::string& text) {
  const size_t colon = std::min(text.find(':'), text.size());
  if (colon == 0 || text.find('/') < colon)
    return fail("write NAME:PATH, such as shop:/data/rates.csv");
  std::string path = text.substr(std::min(colon + 1, text.size()));
  constexpr ByteView kData = "/data/";
  if ((path + "/").starts_with(kData)) path.erase(0, kData.size());
  if (path.starts_with('/'))
    return fail("a guest has only the folder /data, and {} is not in it", path);
  return GuestPath{text.substr(0, colon), path.empty() ? "./" : path};
}

// A gateway shows its node's certificate, unless the operator has given it another.
Result<std::shared_ptr<net::Tls>> trust_gateways(const client::Cluster& cluster,
                                                 const FileArguments& options) {
  if (!options.authority.empty() || cluster.file().authority.empty())
    return net::Tls::for_client({.authority = options.authority});
  auto tls = client::trust_authority(cluster.file().authority);
  if (tls) (*tls)->trust_system_authorities();
  return tls;
}

using FileWork = std::function<Result<>(client::GuestFiles&, const std::string& path)>;

Result<> with_files(const client::Cluster& cluster, const FileArguments& options,
                    const std::string& text, const FileWork& work) {
  const Result<GuestPath> place = parse_guest_path(text);
  TERCET_TRY(place);
  const auto tls = trust_gateways(cluster, options);
  TERCET_TRY(tls);
  client::GuestFiles files(cluster, place->guest, *tls);
  return work(files, place->path);
}

Result<> copy_in(const FileArguments& options, client::GuestFiles& files, std::string path) {
  const Result<Bytes> contents = read_file(options.from);
  TERCET_TRY(contents);
  if (path.ends_with('/')) path += std::filesystem::path(options.from).filename();
  TERCET_TRY(files.write(path, *contents));
  report_done(options.json, fmt::format("Copied {}.", counted(contents->size(), "byte", "bytes")));
  return {};
}

Result<> copy_out(const FileArguments& options, client::GuestFiles& files,
                  const std::string& path) {
  std::filesystem::path to = options.to;
  std::error_code ignored;
  if (is_directory(to, ignored)) to /= std::filesystem::path(path).filename();
  const Result<Bytes> contents = files.read(path);
  TERCET_TRY(contents);
  TERCET_TRY(write_private_file(to, *contents));
  report_done(options.json, fmt::format("Copied {}.", counted(contents->size(), "byte", "bytes")));
  return {};
}

Result<> print_files(const FileArguments& options, client::GuestFiles& files,
                     const std::string& path) {
  const Result<std::vector<ListedFile>> listed = files.list(path);
  TERCET_TRY(listed);
  Table table{{"NAME", "TYPE", "BYTES"}};
  for (const ListedFile& file : *listed)
    table.push_back({harmless(file.name), harmless(file.type), std::to_string(file.size)});
  options.json ? print_json(*listed) : print_table(table);
  return {};
}

Result<> remove_file(const FileArguments& options, client::GuestFiles& files,
                     const std::string& path) {
  return files.remove(path).map([&] { report_done(options.json, "Removed."); });
}

FileArguments& add_file_options(Command command) {
  auto& options = command.keep<FileArguments>();
  command
      .option("--gateway-authority", &options.authority,
              "Trust this authority for the gateways, and not the system's or the cluster's")
      .value_name("FILE");
  add_json_flag(command, options.json);
  return options;
}

void add_cp(Command root) {
  Command command = root.subcommand("cp", "Copy a file into or out of a guest's /data");
  FileArguments& options = add_file_options(command);
  command.option("FROM", &options.from, "A local file, or NAME:PATH").required();
  command.option("TO", &options.to, "NAME:PATH, or a local file or folder").required();
  cluster_action(command, [&](const client::Cluster& cluster) -> Result<> {
    const bool is_inward = names_a_guest(options.to);
    if (is_inward == names_a_guest(options.from))
      return fail("give one local path and one NAME:PATH, such as shop:/data/rates.csv");
    return is_inward
               ? with_files(cluster, options, options.to, std::bind_front(copy_in, options))
               : with_files(cluster, options, options.from, std::bind_front(copy_out, options));
  });
}

void add_command_on_a_path(Command command, decltype(&print_files) work) {
  FileArguments& options = add_file_options(command);
  command.option("PATH", &options.from, "NAME:PATH, such as shop:/data/reports").required();
  cluster_action(command, [&options, work](const client::Cluster& cluster) {
    return with_files(cluster, options, options.from, std::bind_front(work, options));
  });
}

}  // namespace

void add_file_commands(Command root) {
  add_cp(root);
  add_command_on_a_path(root.subcommand("ls", "List a guest's files"), print_files);
  add_command_on_a_path(root.subcommand("rm", "Remove a guest's file, or an empty folder"),
                        remove_file);
}

}  // namespace tercet::cli
