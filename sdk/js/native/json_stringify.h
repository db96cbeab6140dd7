// ../speedups.mjs puts this into QuickJS's source, ahead of JSON.stringify.
//
// It prints plain data straight from its shapes. Each function returns false at anything that could
// run the program's code or throw, such as a getter or a toJSON. Nothing could be observed until
// then, so QuickJS's own code starts afresh.

// That also ends a cycle.
enum { kDeepestPlainJson = 32 };

static bool print_plain_value(StringBuffer* out, JSValueConst value, int depth);

static bool print_quoted(StringBuffer* out, JSString* string) {
  const uint8_t *at = str8(string), *const end = at + string->len;
  while (!string->is_wide_char && at < end && *at >= ' ' && *at != '"' && *at != '\\') ++at;
  if (at < end) {
    const JSValue quoted = JS_ToQuotedString(out->ctx, JS_MKPTR(JS_TAG_STRING, string));
    return !string_buffer_concat_value_free(out, quoted);
  }
  return !string_buffer_putc8(out, '"') && !string_buffer_write8(out, str8(string), string->len) &&
         !string_buffer_putc8(out, '"');
}

static bool print_plain_array(StringBuffer* out, const JSObject* array, int depth) {
  const JSValue length = array->prop[0].u.value;
  if (!array->fast_array || JS_VALUE_GET_TAG(length) != JS_TAG_INT ||
      JS_VALUE_GET_INT(length) != array->u.array.count || string_buffer_putc8(out, '[')) {
    return false;
  }
  for (uint32_t i = 0; i < array->u.array.count; ++i) {
    if (i > 0 && string_buffer_putc8(out, ',')) return false;
    if (!print_plain_value(out, array->u.array.u.values[i], depth)) return false;
  }
  return !string_buffer_putc8(out, ']');
}

static bool print_plain_object(StringBuffer* out, const JSObject* object, int depth) {
  char before = '{';
  const JSShapeProperty* const members = get_shape_prop(object->shape);
  for (int i = 0; i < object->shape->prop_count; ++i) {
    const JSAtom atom = members[i].atom;
    if (atom == JS_ATOM_NULL || !(members[i].flags & JS_PROP_ENUMERABLE)) continue;
    // Names that are indexes would have to come first, in their order.
    if (__JS_AtomIsTaggedInt(atom) || (members[i].flags & JS_PROP_TMASK)) return false;
    JSString* const name = out->ctx->rt->atom_array[atom];
    const JSValue value = object->prop[i].u.value;
    if (name->atom_type != JS_ATOM_TYPE_STRING || JS_IsUndefined(value)) continue;
    if ((name->len > 0 && is_digit(string_get(name, 0))) || string_buffer_putc8(out, before) ||
        !print_quoted(out, name) || string_buffer_putc8(out, ':') ||
        !print_plain_value(out, value, depth)) {
      return false;
    }
    before = ',';
  }
  return (before == ',' || !string_buffer_putc8(out, '{')) && !string_buffer_putc8(out, '}');
}

static bool is_plain_data(JSObject* object) {
  for (; object; object = object->shape->proto) {
    if (object->class_id != JS_CLASS_OBJECT && object->class_id != JS_CLASS_ARRAY) return false;
    if (find_own_property1(object, JS_ATOM_toJSON)) return false;
  }
  return true;
}

static bool print_plain_value(StringBuffer* out, JSValueConst value, int depth) {
  char digits[12];
  switch (JS_VALUE_GET_NORM_TAG(value)) {
    case JS_TAG_STRING:
      return print_quoted(out, JS_VALUE_GET_STRING(value));
    case JS_TAG_INT:
      return !string_buffer_write8(out, (uint8_t*)digits, i32toa(digits, JS_VALUE_GET_INT(value)));
    case JS_TAG_FLOAT64:
      return !string_buffer_concat_value(out,
                                         isfinite(JS_VALUE_GET_FLOAT64(value)) ? value : JS_NULL);
    case JS_TAG_BOOL:
    case JS_TAG_NULL:
      return !string_buffer_concat_value(out, value);
    case JS_TAG_OBJECT:
      break;
    default:
      return false;
  }
  JSObject* const object = JS_VALUE_GET_OBJ(value);
  if (depth == kDeepestPlainJson || !is_plain_data(object)) return false;
  return object->class_id == JS_CLASS_ARRAY ? print_plain_array(out, object, depth + 1)
                                            : print_plain_object(out, object, depth + 1);
}

// Undefined unless all of the value is plain data.
static JSValue stringify_plain_data(JSContext* js, JSValueConst value) {
  StringBuffer out;
  string_buffer_init(js, &out, 100);
  if (print_plain_value(&out, value, 0)) return string_buffer_end(&out);
  const bool has_thrown = out.error_status;  // The text was too long for a string.
  string_buffer_free(&out);
  return has_thrown ? JS_EXCEPTION : JS_UNDEFINED;
}
