// ../speedups.mjs puts this into QuickJS's source, ahead of where it makes objects.
//
// An object's shape lists its properties. QuickJS shares a shape among the objects that have it at
// one time, and frees it with the last. So each request would build the same shapes anew, property
// by property. These tables keep those that recur, and the steps between them.
//
// An entry holds a count on each of its shapes. QuickJS never changes a hashed shape that is
// shared, so an entry stays true.

enum { kShapeCacheBits = 11, kMostCachedProperties = 48 };

typedef struct {
  JSShape* from;  // Null if `to` is the shape of a new object.
  JSShape* to;
  uint32_t key;  // The property's atom, or else the prototype's address.
  uint16_t flags;
  uint16_t candidate;  // Marks the last step that missed here.
} ShapeStep;

static ShapeStep shape_steps[1 << kShapeCacheBits];

// It goes by what a shape holds, so it is the same when that shape has been built again.
static inline uint32_t hash_of_step(const JSShape* from, uint32_t key) {
  return ((from ? from->hash : 0) ^ key) * 0x9e3779b1;
}

static inline ShapeStep* shape_step_at(uint32_t hash) {
  return &shape_steps[hash >> (32 - kShapeCacheBits)];
}

// A step is kept only once it has come twice. To keep it makes QuickJS copy the shape at the next
// property, which would be dear for an object whose names are data.
static bool has_come_before(uint32_t hash) {
  ShapeStep* const step = shape_step_at(hash);
  const bool is_same = step->candidate == (uint16_t)(hash >> 5);
  step->candidate = hash >> 5;
  return is_same;
}

// It takes over the counts of `fresh`.
static void replace_shape_step(JSRuntime* runtime, ShapeStep* step, ShapeStep fresh) {
  const ShapeStep old = *step;
  *step = fresh;
  js_free_shape_null(runtime, old.from);
  js_free_shape_null(runtime, old.to);
}

// Before each whole collection, since a shape keeps its prototype alive.
static void forget_shape_steps(JSRuntime* runtime) {
  for (ShapeStep* step = shape_steps; step < endof(shape_steps); ++step) {
    if (step->to) replace_shape_step(runtime, step, (ShapeStep){0});
  }
}

static JSValue new_object_uncached(JSContext* js, JSValueConst prototype, JSClassID class_id);
static JSProperty* add_property_uncached(JSContext* js, JSObject* object, JSAtom name, int flags);

JSValue JS_NewObjectProtoClass(JSContext* js, JSValueConst prototype, JSClassID class_id) {
  const uint32_t key = (uintptr_t)object_or_null(prototype), hash = hash_of_step(NULL, key);
  ShapeStep* const step = shape_step_at(hash);
  if (step->key == key && !step->from && step->to) {
    return JS_NewObjectFromShape(js, js_dup_shape(step->to), class_id, NULL);
  }
  const JSValue object = new_object_uncached(js, prototype, class_id);
  JSShape* const shape = JS_IsObject(object) ? JS_VALUE_GET_OBJ(object)->shape : NULL;
  if (shape && shape->prop_count == 0 && has_come_before(hash)) {
    replace_shape_step(js->rt, step, (ShapeStep){NULL, js_dup_shape(shape), key});
  }
  return object;
}

static no_inline JSProperty* add_property_and_step(JSContext* js, JSObject* object, JSAtom name,
                                                   int flags) {
  JSShape* const from = object->shape;
  const uint32_t hash = hash_of_step(from, name);
  if (!from->is_hashed || from->prop_count >= kMostCachedProperties || !has_come_before(hash)) {
    return add_property_uncached(js, object, name, flags);
  }
  js_dup_shape(from);
  // It cannot fail, since a lack of memory is a trap.
  JSProperty* const property = add_property_uncached(js, object, name, flags);
  replace_shape_step(js->rt, shape_step_at(hash),
                     (ShapeStep){from, js_dup_shape(object->shape), name, flags});
  return property;
}

static JSProperty* add_property(JSContext* js, JSObject* object, JSAtom name, int flags) {
  JSShape* const from = object->shape;
  const ShapeStep* const step = shape_step_at(hash_of_step(from, name));
  if (step->from != from || step->key != name || step->flags != flags || object->is_prototype) {
    return add_property_and_step(js, object, name, flags);
  }
  JSShape* const to = step->to;
  if (to->prop_size != from->prop_size) {
    JSProperty* const properties = js_malloc_rt(js->rt, to->prop_size * sizeof(JSProperty));
    memcpy(properties, object->prop, from->prop_count * sizeof(JSProperty));
    js_free_rt(js->rt, object->prop);
    object->prop = properties;
  }
  object->shape = js_dup_shape(to);
  --JS_REF_COUNT(from);
  return &object->prop[from->prop_count];
}
