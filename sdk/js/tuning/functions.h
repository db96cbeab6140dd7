// Making functions and promises, of which a request makes dozens.

// Every function begins with the same two properties, so one step gives it both.
REPLACES(js_function_set_properties)
static void js_function_set_properties(JSContext* js, JSValueConst function, JSAtom name,
                                       int length) {
  static JSShape *bare, *named;
  JSObject* object = JS_VALUE_GET_OBJ(function);
  if (object->shape == bare) {
    --bare->header.ref_count;
    object->shape = js_dup_shape(named);
    object->prop[0].u.value = JS_NewInt32(js, length);
    object->prop[1].u.value = JS_AtomToString(js, name);
    return;
  }
  const BOOL is_first = !bare && object->shape->proto == JS_VALUE_GET_OBJ(js->function_proto) &&
                        object->shape->prop_count == 0;
  if (is_first) bare = js_dup_shape(object->shape);
  stock_js_function_set_properties(js, function, name, length);
  if (is_first) named = js_dup_shape(object->shape);
  _Static_assert(JS_PROP_INITIAL_SIZE >= 2, "a new object has room for both");
}

// A function with no name takes that of the field or variable that it is given to.
REPLACES(JS_DefineObjectName)
static int JS_DefineObjectName(JSContext* js, JSValueConst function, JSAtom name, int flags) {
  JSProperty* property;
  const JSShapeProperty* found =
      JS_IsObject(function) ? find_own_property(&property, JS_VALUE_GET_OBJ(function), JS_ATOM_name)
                            : NULL;
  if (!found || found->flags != flags || name == JS_ATOM_NULL ||
      !JS_IsEmptyString(property->u.value)) {
    return stock_JS_DefineObjectName(js, function, name, flags);
  }
  set_value(js, &property->u.value, JS_AtomToString(js, name));
  return 0;
}

static JSValue new_pending_promise(JSContext* js) {
  JSPromiseData* data = js_malloc(js, sizeof *data);
  *data = (JSPromiseData){.promise_state = JS_PROMISE_PENDING, .promise_result = JS_UNDEFINED};
  init_list_head(&data->promise_reactions[0]);
  init_list_head(&data->promise_reactions[1]);
  const JSValue promise = JS_NewObjectClass(js, JS_CLASS_PROMISE);
  JS_SetOpaque(promise, data);
  return promise;
}

// Only a subclass can tell whether its constructor was called.
REPLACES(js_new_promise_capability)
static JSValue js_new_promise_capability(JSContext* js, JSValue* resolvers, JSValueConst kind) {
  if (!JS_IsUndefined(kind) && kind != js->promise_ctor) {
    return stock_js_new_promise_capability(js, resolvers, kind);
  }
  const JSValue promise = new_pending_promise(js);
  js_create_resolving_functions(js, resolvers, promise);
  return promise;
}

// What is no object cannot have a `then`, so it needs no functions to resolve it.
REPLACES(js_promise_resolve)
static JSValue js_promise_resolve(JSContext* js, JSValueConst kind, int argc, JSValueConst* argv,
                                  int rejects) {
  if (rejects || kind != js->promise_ctor || JS_IsObject(argv[0])) {
    return stock_js_promise_resolve(js, kind, argc, argv, rejects);
  }
  const JSValue promise = new_pending_promise(js);
  fulfill_or_reject_promise(js, promise, argv[0], FALSE);
  return promise;
}
