// The calls behind node/fs.js. Each takes a path first, and throws an error with Node's `code`.
#include <dirent.h>
#include <errno.h>
#include <fcntl.h>
#include <stdio.h>
#include <sys/stat.h>
#include <unistd.h>

#include "runtime.h"

static const char* code_of(int error) {
#define CODE(name) \
  if (error == name) return #name
  CODE(EEXIST);
  CODE(EINVAL);
  CODE(EISDIR);
  CODE(ENAMETOOLONG);
  CODE(ENOENT);
  CODE(ENOSPC);
  CODE(ENOTDIR);
  CODE(ENOTEMPTY);
  CODE(EPERM);
#undef CODE
  return error == ENOTCAPABLE ? "EACCES" : "EIO";
}

static JSValue throw_errno(JSContext* js, const char* path) {
  const char* code = code_of(errno);
  char message[256];
  snprintf(message, sizeof message, "%s: %s, '%s'", code, strerror(errno), path);
  const JSValue error = JS_NewError(js);
  JS_SetPropertyStr(js, error, "message", JS_NewString(js, message));
  JS_SetPropertyStr(js, error, "code", JS_NewString(js, code));
  return JS_Throw(js, error);
}

static JSValue outcome(JSContext* js, const char* path, int result) {
  return result < 0 ? throw_errno(js, path) : JS_UNDEFINED;
}

// readFile(path): an ArrayBuffer.
static JSValue read_file(JSContext* js, const char* path) {
  struct stat status;
  if (stat(path, &status) != 0) return throw_errno(js, path);
  errno = S_ISDIR(status.st_mode) ? EISDIR : EINVAL;  // /dev/urandom has no end.
  const int file = S_ISREG(status.st_mode) ? open(path, O_RDONLY) : -1;
  if (file < 0) return throw_errno(js, path);
  const size_t size = status.st_size;
  char* bytes = js_malloc(js, size + 1);
  size_t done = 0;
  for (ssize_t part; done < size && (part = read(file, bytes + done, size - done)) > 0;)
    done += part;
  const JSValue result =
      done == size ? new_buffer(js, tercet_text_of(bytes, size)) : throw_errno(js, path);
  js_free(js, bytes);
  close(file);
  return result;
}

// writeFile(path, string or buffer), and appendFile.
static JSValue write_file(JSContext* js, const char* path, JSValueConst data, int mode) {
  BORROWED bytes = borrow_bytes(js, data);
  if (!bytes.text.data) return JS_EXCEPTION;
  const int file = open(path, O_WRONLY | O_CREAT | mode, 0600);
  if (file < 0) return throw_errno(js, path);
  tercet_text rest = bytes.text;
  for (ssize_t part; rest.size > 0 && (part = write(file, rest.data, rest.size)) > 0;) {
    rest = tercet_text_of(rest.data + part, rest.size - part);
  }
  const JSValue result = rest.size == 0 ? JS_UNDEFINED : throw_errno(js, path);
  close(file);
  return result;
}

// listFolder(path): its names, "." and ".." among them.
static JSValue list_folder(JSContext* js, const char* path) {
  DIR* folder = opendir(path);
  if (!folder) return throw_errno(js, path);
  const JSValue names = JS_NewArray(js);
  uint32_t count = 0;
  for (const struct dirent* entry; (entry = readdir(folder));) {
    JS_SetPropertyUint32(js, names, count++, new_string(js, tercet_string(entry->d_name)));
  }
  closedir(folder);
  return names;
}

static JSValue new_milliseconds(JSContext* js, struct timespec time) {
  return JS_NewFloat64(js, (double)time.tv_sec * 1e3 + (double)time.tv_nsec / 1e6);
}

// describeFile(path): {size, isFolder, atimeMs, mtimeMs, ctimeMs}.
static JSValue describe_file(JSContext* js, const char* path) {
  struct stat status;
  if (stat(path, &status) != 0) return throw_errno(js, path);
  const JSValue description = JS_NewObject(js);
  JS_SetPropertyStr(js, description, "size", JS_NewInt64(js, status.st_size));
  JS_SetPropertyStr(js, description, "isFolder", JS_NewBool(js, S_ISDIR(status.st_mode)));
  JS_SetPropertyStr(js, description, "atimeMs", new_milliseconds(js, status.st_atim));
  JS_SetPropertyStr(js, description, "mtimeMs", new_milliseconds(js, status.st_mtim));
  JS_SetPropertyStr(js, description, "ctimeMs", new_milliseconds(js, status.st_ctim));
  return description;
}

// rename(path, newPath)
static JSValue rename_file(JSContext* js, const char* path, JSValueConst target) {
  BORROWED new_path = borrow_string(js, target);
  return new_path.text.data ? outcome(js, path, rename(path, new_path.text.data)) : JS_EXCEPTION;
}

enum { kRead, kWrite, kAppend, kList, kDescribe, kRename, kMakeFolder, kRemoveFolder, kUnlink };

static JSValue on_path(JSContext* js, __attribute__((unused)) JSValueConst self,
                       __attribute__((unused)) int argc, JSValueConst* argv, int operation) {
  BORROWED borrowed = borrow_string(js, argv[0]);
  const char* path = borrowed.text.data;
  if (!path) return JS_EXCEPTION;
  if (strlen(path) != borrowed.text.size) return JS_ThrowTypeError(js, "A path holds a zero byte");
  switch (operation) {
    case kRead:
      return read_file(js, path);
    case kWrite:
      return write_file(js, path, argv[1], O_TRUNC);
    case kAppend:
      return write_file(js, path, argv[1], O_APPEND);
    case kList:
      return list_folder(js, path);
    case kDescribe:
      return describe_file(js, path);
    case kRename:
      return rename_file(js, path, argv[1]);
    case kMakeFolder:
      return outcome(js, path, mkdir(path, 0700));
    case kRemoveFolder:
      return outcome(js, path, rmdir(path));
    default:
      return outcome(js, path, unlink(path));
  }
}

void define_file_functions(JSContext* js, JSValueConst native) {
  static const JSCFunctionListEntry functions[] = {
      JS_CFUNC_MAGIC_DEF("readFile", 1, on_path, kRead),
      JS_CFUNC_MAGIC_DEF("writeFile", 2, on_path, kWrite),
      JS_CFUNC_MAGIC_DEF("appendFile", 2, on_path, kAppend),
      JS_CFUNC_MAGIC_DEF("listFolder", 1, on_path, kList),
      JS_CFUNC_MAGIC_DEF("describeFile", 1, on_path, kDescribe),
      JS_CFUNC_MAGIC_DEF("rename", 2, on_path, kRename),
      JS_CFUNC_MAGIC_DEF("makeFolder", 1, on_path, kMakeFolder),
      JS_CFUNC_MAGIC_DEF("removeFolder", 1, on_path, kRemoveFolder),
      JS_CFUNC_MAGIC_DEF("unlink", 1, on_path, kUnlink)};
  DEFINE_NATIVES(js, native, functions);
}
