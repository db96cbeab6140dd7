// Turns a bundle into bytecode. build.mjs runs this in Node, so a guest need not parse at each
// start.
#include "runtime.h"

#define EXPORT(name) __attribute__((export_name(#name)))

// Below the 1 MiB with which it is linked.
enum { kMostStack = 768 << 10 };

static tercet_text result;

EXPORT(allocate) char* allocate_source(size_t size) { return calloc(size + 1, 1); }
EXPORT(result_data) const char* result_data(void) { return result.data; }
EXPORT(result_size) size_t result_size(void) { return result.size; }

// The result is the bytecode if this returns true, and otherwise the error.
EXPORT(compile) bool compile(const char* source, size_t size, bool is_library) {
  JSRuntime* runtime = JS_NewRuntime();
  JS_SetMaxStackSize(runtime, kMostStack);
  JSContext* js = JS_NewContext(runtime);
  program_text = source;
  program_text_size = size;
  const JSValue program = JS_Eval(js, source, size, is_library ? "<library>" : "bundle.js",
                                  JS_EVAL_FLAG_STRICT | JS_EVAL_FLAG_COMPILE_ONLY);
  if (!JS_IsException(program)) {
    // A library stands in for what is built into Node, so its functions have no text.
    const int flags = JS_WRITE_OBJ_BYTECODE | (is_library ? JS_WRITE_OBJ_STRIP_SOURCE : 0);
    result.data = (const char*)JS_WriteObject(js, &result.size, program, flags);
    return true;
  }
  const JSValue global = JS_GetGlobalObject(js);
  JS_SetPropertyStr(js, global, "error", JS_GetException(js));
  const tercet_text describe = TERCET_TEXT("`${error}\n${error.stack}`");
  result.data = JS_ToCStringLen(js, &result.size, JS_Eval(js, describe.data, describe.size, "", 0));
  return false;
}
