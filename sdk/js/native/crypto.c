// The calls behind web/subtle.js. Each takes numbers and then Uint8Arrays, and gives an ArrayBuffer
// or else a tercet_crypto_error.
#include "runtime.h"
#include "tercet_crypto.h"

typedef struct {
  int32_t numbers[3];
  tercet_text texts[4];
} Arguments;

// False if that has thrown.
static bool take_arguments(JSContext* js, JSValueConst* argv, int numbers, int texts,
                           Arguments* taken) {
  for (int i = 0; i < numbers; ++i) {
    if (JS_ToInt32(js, &taken->numbers[i], *argv++)) return false;
  }
  for (tercet_text* text = taken->texts; text < taken->texts + texts; ++text) {
    text->data = (const char*)JS_GetUint8Array(js, &text->size, *argv++);
    if (!text->data) return false;
  }
  return true;
}

static JSValue buffer_or_error(JSContext* js, const char* data, int result) {
  return result < 0 ? JS_NewInt32(js, result) : new_buffer(js, tercet_text_of(data, result));
}

#define PARTS(text) (text).data, (text).size

// digest(hash, message)
NATIVE(digest) {
  Arguments in;
  if (!take_arguments(js, argv, 1, 1, &in)) return JS_EXCEPTION;
  const tercet_digest result = tercet_hash(in.numbers[0], in.texts[0]);
  return new_buffer(js, TERCET_BYTES(result));
}

// hmac(hash, key, message)
NATIVE(hmac) {
  Arguments in;
  if (!take_arguments(js, argv, 1, 2, &in)) return JS_EXCEPTION;
  const tercet_digest result = tercet_hmac(in.numbers[0], in.texts[0], in.texts[1]);
  return new_buffer(js, TERCET_BYTES(result));
}

// verifyHmac(hash, key, message, tag): true or false.
NATIVE(verify_hmac) {
  Arguments in;
  if (!take_arguments(js, argv, 1, 3, &in)) return JS_EXCEPTION;
  return JS_NewBool(js, tercet_verify_hmac(in.numbers[0], in.texts[0], in.texts[1], in.texts[2]));
}

// aesGcm(seals, tagSize, key, nonce, associated, text)
NATIVE(aes_gcm) {
  Arguments in;
  if (!take_arguments(js, argv, 2, 4, &in)) return JS_EXCEPTION;
  char* const out = js_malloc(js, in.texts[3].size + TERCET_TAG_SIZE);
  const int size = (in.numbers[0] ? tercet_host_aes_gcm_seal : tercet_host_aes_gcm_open)(
      PARTS(in.texts[0]), PARTS(in.texts[1]), PARTS(in.texts[2]), PARTS(in.texts[3]), in.numbers[1],
      out);
  const JSValue result = buffer_or_error(js, out, size);
  js_free(js, out);
  return result;
}

// readKey(format, der)
NATIVE(read_key) {
  Arguments in;
  if (!take_arguments(js, argv, 1, 1, &in)) return JS_EXCEPTION;
  char out[TERCET_MAX_KEY_SIZE];
  return buffer_or_error(js, out,
                         tercet_host_read_key(in.numbers[0], PARTS(in.texts[0]), out, sizeof out));
}

// publicKey(key)
NATIVE(public_key) {
  Arguments in;
  if (!take_arguments(js, argv, 0, 1, &in)) return JS_EXCEPTION;
  char out[TERCET_MAX_KEY_SIZE];
  return buffer_or_error(js, out, tercet_host_public_key(PARTS(in.texts[0]), out, sizeof out));
}

// sign(scheme, hash, key, input, salt)
NATIVE(sign) {
  Arguments in;
  if (!take_arguments(js, argv, 2, 3, &in)) return JS_EXCEPTION;
  char out[TERCET_MAX_SIGNATURE_SIZE];
  return buffer_or_error(js, out,
                         tercet_host_sign(in.numbers[0], in.numbers[1], PARTS(in.texts[0]),
                                          PARTS(in.texts[1]), PARTS(in.texts[2]), out, sizeof out));
}

// verify(scheme, hash, saltSize, key, input, signature): 0 in place of a buffer.
NATIVE(verify) {
  Arguments in;
  if (!take_arguments(js, argv, 3, 3, &in)) return JS_EXCEPTION;
  return JS_NewInt32(js, tercet_host_verify(in.numbers[0], in.numbers[1], PARTS(in.texts[0]),
                                            PARTS(in.texts[1]), PARTS(in.texts[2]), in.numbers[2]));
}

void define_crypto_functions(JSContext* js, JSValueConst native) {
  static const JSCFunctionListEntry functions[] = {
      JS_CFUNC_DEF("digest", 2, digest),        JS_CFUNC_DEF("hmac", 3, hmac),
      JS_CFUNC_DEF("aesGcm", 6, aes_gcm),       JS_CFUNC_DEF("readKey", 2, read_key),
      JS_CFUNC_DEF("publicKey", 1, public_key), JS_CFUNC_DEF("sign", 5, sign),
      JS_CFUNC_DEF("verify", 6, verify),        JS_CFUNC_DEF("verifyHmac", 4, verify_hmac)};
  DEFINE_NATIVES(js, native, functions);
}
