// ../mends.mjs puts this into QuickJS's source, ahead of its parser of classes.
//
// QuickJS keeps a copy of each function's text for toString(), so a nested function is copied once
// for each level, at every start. The program's bundle is linked in once instead, and each of its
// functions keeps only its place there.

// In a guest it is the bundle. In the compiler it is the source of the moment.
const char* program_text;
size_t program_text_size;

typedef struct {
  uint32_t zero;  // No function's text begins with this.
  uint32_t offset, size;
} PlaceOfText;

// What a function keeps of its text. `size` becomes the size of that.
static char* keep_text(JSContext* js, const uint8_t* text, int* size) {
  const size_t offset = (uintptr_t)text - (uintptr_t)program_text;
  if (offset >= program_text_size) return js_strndup(js, (const char*)text, *size);
  const PlaceOfText place = {0, offset, *size};
  *size = sizeof place;
  return js_strndup(js, (const char*)&place, sizeof place);
}

static JSValue kept_text(JSContext* js, const char* kept, int size) {
  if (kept[0] != 0) return JS_NewStringLen(js, kept, size);
  PlaceOfText place;
  memcpy(&place, kept, sizeof place);
  return JS_NewStringLen(js, program_text + place.offset, place.size);
}
