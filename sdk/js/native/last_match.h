// ../mends.mjs puts this into QuickJS's source, ahead of RegExp.prototype.exec.
//
// QuickJS has no RegExp.$1 and the like, so old code that reads them would go on with `undefined`.
// Each match leaves only its text and its places here, and a part is cut out when it is asked for.

// The whole match and its first nine groups come before these.
enum { kLastGroup = 10, kBeforeMatch, kAfterMatch, kMatchedText, kPartsOfAMatch };

// In the high byte of the flags with which a pattern's code begins. QuickJS has no use for it.
enum { kUnnoted = 0x80 };

static JSString* matched_text;
static JSValue assigned_input = JS_UNDEFINED;  // RegExp.input, if it was set since the match.
static int matched_parts[kPartsOfAMatch][2];

static void note_part(int part, int start, int end) {
  matched_parts[part][0] = start;
  matched_parts[part][1] = end;
}

// Node's URL and Intl leave the last match alone, so ours must. compiler.c gives them this name.
static bool is_called_by_library(JSContext* ctx) {
  static JSAtom library;
  if (!library) library = JS_NewAtom(ctx, "<library>");
  for (JSStackFrame* frame = ctx->rt->current_stack_frame; frame; frame = frame->prev_frame) {
    const JSFunctionBytecode* code = JS_GetFunctionBytecode(frame->cur_func);
    if (code) return code->filename == library;
  }
  return false;
}

static int match_and_note(JSString* text, uint8_t** capture, const uint8_t* code,
                          const uint8_t* bytes, int from, int size, int shift, JSContext* ctx) {
  const int outcome = lre_exec(capture, code, bytes, from, size, shift, ctx);
  if (outcome != 1 || (code[1] & kUnnoted) || is_called_by_library(ctx)) return outcome;
  set_value(ctx, &assigned_input, JS_UNDEFINED);
  js_dup(JS_MKPTR(JS_TAG_STRING, text));
  if (matched_text) JS_FreeValue(ctx, JS_MKPTR(JS_TAG_STRING, matched_text));
  matched_text = text;
  memset(matched_parts, 0, sizeof matched_parts);
  for (int group = 0, count = lre_get_capture_count(code); group < count; ++group) {
    if (!capture[2 * group] || !capture[2 * group + 1]) continue;
    const int start = (capture[2 * group] - bytes) >> shift;
    const int end = (capture[2 * group + 1] - bytes) >> shift;
    if (group < kLastGroup) note_part(group, start, end);
    if (group > 0 && group == count - 1) note_part(kLastGroup, start, end);
  }
  note_part(kBeforeMatch, 0, matched_parts[0][0]);
  note_part(kAfterMatch, matched_parts[0][1], size);
  note_part(kMatchedText, 0, size);
  return outcome;
}

static JSValue get_matched_part(JSContext* ctx, JSValueConst constructor, int part) {
  if (part == kMatchedText && !JS_IsUndefined(assigned_input)) return js_dup(assigned_input);
  if (!matched_text) return js_empty_string(ctx->rt);
  return js_sub_string(ctx, matched_text, matched_parts[part][0], matched_parts[part][1]);
}

// As in Node, to set any other part does nothing.
static JSValue set_matched_part(JSContext* ctx, JSValueConst constructor, JSValueConst value,
                                int part) {
  if (part != kMatchedText) return JS_UNDEFINED;
  const JSValue text = JS_ToString(ctx, value);
  if (JS_IsException(text)) return text;
  set_value(ctx, &assigned_input, text);
  return JS_UNDEFINED;
}

// For ../web/native.js, which takes it away before the program starts.
static JSValue leave_unnoted(JSContext* ctx, JSValueConst self, int argc, JSValueConst* argv) {
  const JSRegExp* pattern = js_get_regexp(ctx, argv[0], true);
  if (!pattern) return JS_EXCEPTION;
  str8(pattern->bytecode)[1] |= kUnnoted;
  return js_dup(argv[0]);
}

#define MATCHED_PART(name, part) \
  JS_CGETSET_MAGIC_DEF(name, get_matched_part, set_matched_part, part)
#define MATCHED_PARTS                                                                             \
  MATCHED_PART("$1", 1), MATCHED_PART("$2", 2), MATCHED_PART("$3", 3), MATCHED_PART("$4", 4),     \
      MATCHED_PART("$5", 5), MATCHED_PART("$6", 6), MATCHED_PART("$7", 7), MATCHED_PART("$8", 8), \
      MATCHED_PART("$9", 9), MATCHED_PART("$&", 0), MATCHED_PART("lastMatch", 0),                 \
      MATCHED_PART("$+", kLastGroup), MATCHED_PART("lastParen", kLastGroup),                      \
      MATCHED_PART("$`", kBeforeMatch), MATCHED_PART("leftContext", kBeforeMatch),                \
      MATCHED_PART("$'", kAfterMatch), MATCHED_PART("rightContext", kAfterMatch),                 \
      MATCHED_PART("$_", kMatchedText), MATCHED_PART("input", kMatchedText)
