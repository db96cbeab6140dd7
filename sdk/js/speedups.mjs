// Changes to a copy of quickjs.c that make it cheaper, and change no answer. journal/leaner-javascript.md
// has what each gains. As in mends.mjs, a pattern must match just once.

/**
 * Gives one of QuickJS's functions another name, so that a file of native/ can stand in for it.
 * @param {string} start Its definition, up to its name.
 * @param {string} replacement
 * @returns {[RegExp, string]}
 */
const renamed = (start, replacement) => [new RegExp(`${start.replace("*", "\\*")}(?=\\([^)]*\\)\\s+\\{)`, "g"), replacement];

/** @type {[RegExp, string][]} */
const EDITS = [
  // See native/block_cache.h.
  renamed("void *js_malloc_rt", "static no_inline void *js_malloc_uncached"),
  renamed("void js_free_rt", "static no_inline void js_free_uncached"),
  renamed("void *js_realloc_rt", '#include "block_cache.h"\n$&'),
  [/arena_zero_block\(rt\)->u.block_idx =/g, "arena_zero_block(rt)->block_size_idx = 0xff; $&"],
  [/return js_calloc_rt\(rt, 1, size\);/g, "if (size - 1 < kLargestCachedBlock) return memset(js_malloc_rt(rt, size), 0, size); $&"],

  // See native/shape_cache.h.
  renamed("JSValue JS_NewObjectProtoClass", '#include "shape_cache.h"\nstatic no_inline JSValue new_object_uncached'),
  renamed("static JSProperty *add_property", "static JSProperty *add_property_uncached"),

  // See native/young_objects.h. An old object has no mark, and must stay on its list.
  renamed("void JS_RunGC", '#include "young_objects.h"\nstatic void collect_listed_objects'),
  [/(?<=void gc_scan_incref_child\([^}]*if \()JS_REF_COUNT\(p\) == 1/g, "$& && JS_GC_MARK(p)"],

  // A new property of an ordinary object needs none of the checks on what it replaces.
  [/int JS_DefinePropertyValue\([^)]*\)\s+\{/g,
    `$& JSObject *p = JS_VALUE_GET_OBJ(this_obj);
        if (JS_IsObject(this_obj) && !p->is_exotic && p->extensible && !find_own_property1(p, prop)) {
          add_property(ctx, p, prop, flags & JS_PROP_C_W_E)->u.value = val;
          return true;
        }`],

  // See native/latin1.h.
  renamed("JSValue JS_NewStringLen", '#include "latin1.h"\n$&'),
  [/kind = utf8_scan\(buf, buf_len, &len\);/g, "if ((str = latin1_of_utf8(ctx, buf, buf_len))) return JS_MKPTR(JS_TAG_STRING, str); $&"],
  [/(?<=val = js_force_tostring\(ctx, val1\);[^{}]*len = str->len;\s+if \(!str->is_wide_char\) )\{/g,
    "{ str = utf8_of_latin1(ctx, str); if (plen) *plen = str->len; return (const char *)str8(str);"],

  // See native/json_parse.h.
  renamed("static JSValue js_json_parse", '#include "json_parse.h"\n$&'),
  [/obj = JS_ParseJSON_internal\(ctx, str, len, "<input>", NULL\);/g, "obj = parse_json_by_host(ctx, str, len); if (JS_IsUndefined(obj)) $&"],

  // See native/json_stringify.h.
  [/JSValue JS_JSONStringify\([^)]*\)\s+\{/g,
    `#include "json_stringify.h"
     $& if (JS_IsUndefined(replacer) && JS_IsUndefined(space0)) {
          const JSValue text = stringify_plain_data(ctx, obj);
          if (!JS_IsUndefined(text)) return text;
        }`],
];

export const SPEEDUPS = EDITS.map(([pattern, replacement]) => ({ file: "quickjs.c", pattern, replacement }));
