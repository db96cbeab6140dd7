// An object's *shape* lists its properties. QuickJS keeps a shape only while an object has it, so
// each request built anew every shape that its objects passed through on the way to their last.
// This table keeps the steps between shapes, and with them the shapes themselves.

enum { kTransitionBits = 12, kMostCachedProperties = 64 };

// It holds a reference to both shapes. QuickJS copies a shape that is shared before it changes it.
typedef struct {
  JSShape* from;
  JSAtom name;
  int flags;
  JSShape* to;
} Transition;

static Transition transitions[1 << kTransitionBits];

static no_inline JSProperty* learn_transition(JSContext* js, JSObject* object, JSAtom name,
                                              int flags, Transition* slot) {
  // An object that serves as a table would have its shape copied for each key.
  if (!object->shape->is_hashed || object->shape->prop_count >= kMostCachedProperties) {
    return stock_add_property(js, object, name, flags);
  }
  JSShape* from = js_dup_shape(object->shape);
  JSProperty* property = stock_add_property(js, object, name, flags);
  const Transition evicted = *slot;
  *slot = (Transition){from, name, flags, js_dup_shape(object->shape)};
  js_free_shape_null(js->rt, evicted.from);
  js_free_shape_null(js->rt, evicted.to);
  return property;
}

REPLACES(add_property)
static JSProperty* add_property(JSContext* js, JSObject* object, JSAtom name, int flags) {
  JSShape* from = object->shape;
  Transition* slot = &transitions[((uintptr_t)from + name) * 0x9e3779b1 >> (32 - kTransitionBits)];
  if (slot->from != from || slot->name != name || slot->flags != flags) {
    return learn_transition(js, object, name, flags, slot);
  }
  JSShape* to = slot->to;
  const size_t size = to->prop_size * sizeof(JSProperty);
  if (size > *capacity_of(object->prop))
    object->prop = js_realloc_rt(js->rt, object->prop, 2 * size);
  object->shape = js_dup_shape(to);
  --from->header.ref_count;
  return &object->prop[to->prop_count - 1];
}

// Literals, fields and closures all define properties that are new, on ordinary objects.
REPLACES(JS_DefinePropertyValue)
int JS_DefinePropertyValue(JSContext* js, JSValueConst target, JSAtom name, JSValue value,
                           int flags) {
  JSObject* object = JS_VALUE_GET_OBJ(target);
  if (!JS_IsObject(target) || object->is_exotic || !object->extensible ||
      (flags & (JS_PROP_HAS_GET | JS_PROP_HAS_SET)) || find_own_property1(object, name)) {
    return stock_JS_DefinePropertyValue(js, target, name, value, flags);
  }
  add_property(js, object, name, flags & JS_PROP_C_W_E)->u.value = value;
  return TRUE;
}

// Most are plain values, on ordinary objects. This is small enough to be inlined where they are
// read.
REPLACES(JS_GetPropertyInternal)
inline JSValue JS_GetPropertyInternal(JSContext* js, JSValueConst target, JSAtom name,
                                      JSValueConst receiver, BOOL must_exist) {
  JSObject* object = JS_IsObject(target) ? JS_VALUE_GET_OBJ(target) : NULL;
  for (; object; object = object->shape->proto) {
    JSProperty* property;
    const JSShapeProperty* found = find_own_property(&property, object, name);
    if (found && !(found->flags & JS_PROP_TMASK)) return JS_DupValue(js, property->u.value);
    if (found || object->is_exotic) break;
    if (!object->shape->proto && !must_exist) return JS_UNDEFINED;
  }
  return stock_JS_GetPropertyInternal(js, object ? JS_MKPTR(JS_TAG_OBJECT, object) : target, name,
                                      receiver, must_exist);
}

REPLACES(free_property)
static force_inline void free_property(JSRuntime* runtime, JSProperty* property, int flags) {
  if (flags & JS_PROP_TMASK) return stock_free_property(runtime, property, flags);
  JS_FreeValueRT(runtime, property->u.value);
}
