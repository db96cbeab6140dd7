// JSON.stringify for plain data, straight from the objects' shapes. At anything that could run the
// program's code, such as a getter or a toJSON, it gives up, and QuickJS begins again.

// So a cycle, too, is left to QuickJS.
enum { kDeepestPlainData = 32 };

static void write_string(StringBuffer* out, JSValueConst value) {
  const JSString* string = JS_VALUE_GET_STRING(value);
  const char* text = (const char*)string->u.str8;
  if (string->is_wide_char || skip_plain(text, text + string->len) != text + string->len) {
    string_buffer_concat_value_free(out, JS_ToQuotedString(out->ctx, value));
    return;
  }
  string_buffer_putc8(out, '"');
  string_buffer_write8(out, string->u.str8, string->len);
  string_buffer_putc8(out, '"');
}

static BOOL write_value(StringBuffer* out, JSValueConst value, int depth);

static BOOL write_array(StringBuffer* out, const JSObject* array, int depth) {
  const uint32_t count = array->u.array.count;
  if (!array->fast_array || array->prop[0].u.value != JS_NewInt32(out->ctx, count)) return FALSE;
  string_buffer_putc8(out, '[');
  for (uint32_t i = 0; i < count; ++i) {
    if (i > 0) string_buffer_putc8(out, ',');
    if (!write_value(out, array->u.array.u.values[i], depth)) return FALSE;
  }
  return !string_buffer_putc8(out, ']');
}

static BOOL write_object(StringBuffer* out, const JSObject* object, int depth) {
  BOOL is_first = TRUE;
  string_buffer_putc8(out, '{');
  for (int i = 0; i < object->shape->prop_count; ++i) {
    const JSShapeProperty* member = &object->shape->prop[i];
    if (member->atom == JS_ATOM_NULL || !(member->flags & JS_PROP_ENUMERABLE)) continue;
    if (__JS_AtomIsTaggedInt(member->atom) || (member->flags & JS_PROP_TMASK)) return FALSE;
    JSString* name = out->ctx->rt->atom_array[member->atom];
    if (name->atom_type != JS_ATOM_TYPE_STRING || JS_IsUndefined(object->prop[i].u.value)) continue;
    // Names that are numbers must come first.
    if (name->len > 0 && is_digit(string_get(name, 0))) return FALSE;
    if (!is_first) string_buffer_putc8(out, ',');
    is_first = FALSE;
    write_string(out, JS_MKPTR(JS_TAG_STRING, name));
    string_buffer_putc8(out, ':');
    if (!write_value(out, object->prop[i].u.value, depth)) return FALSE;
  }
  return !string_buffer_putc8(out, '}');
}

static BOOL is_plain(JSObject* object) {
  for (; object; object = object->shape->proto) {
    const BOOL is_ordinary =
        object->class_id == JS_CLASS_OBJECT || object->class_id == JS_CLASS_ARRAY;
    if (!is_ordinary || find_own_property1(object, JS_ATOM_toJSON)) return FALSE;
  }
  return TRUE;
}

static BOOL write_value(StringBuffer* out, JSValueConst value, int depth) {
  switch (JS_VALUE_GET_NORM_TAG(value)) {
    case JS_TAG_STRING:
      write_string(out, value);
      return TRUE;
    case JS_TAG_FLOAT64:
      return !string_buffer_concat_value(out,
                                         isfinite(JS_VALUE_GET_FLOAT64(value)) ? value : JS_NULL);
    case JS_TAG_INT:
    case JS_TAG_BOOL:
    case JS_TAG_NULL:
      return !string_buffer_concat_value(out, value);
    case JS_TAG_OBJECT: {
      JSObject* object = JS_VALUE_GET_OBJ(value);
      if (depth == kDeepestPlainData || !is_plain(object)) return FALSE;
      return (object->class_id == JS_CLASS_ARRAY ? write_array : write_object)(out, object,
                                                                               depth + 1);
    }
    default:
      return FALSE;
  }
}

REPLACES(JS_JSONStringify)
JSValue JS_JSONStringify(JSContext* js, JSValueConst value, JSValueConst replacer,
                         JSValueConst space) {
  if (JS_IsUndefined(replacer) && JS_IsUndefined(space)) {
    StringBuffer out;
    string_buffer_init(js, &out, 120);
    if (write_value(&out, value, 0)) return string_buffer_end(&out);
    string_buffer_free(&out);
  }
  return stock_JS_JSONStringify(js, value, replacer, space);
}
