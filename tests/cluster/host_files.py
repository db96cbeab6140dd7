"""Reads a host's encrypted files with the keys beside them, as docs/formats.md describes."""
import contextlib
import ctypes
import ctypes.util

PAGE = 4096
SODIUM = ctypes.CDLL(ctypes.util.find_library("sodium"))
OPENSSL = ctypes.CDLL("libcrypto.so.3")
OPENSSL.EVP_CIPHER_CTX_new.restype = OPENSSL.EVP_aes_128_gcm.restype = ctypes.c_void_p
SET_TAG = 0x11
CRYPTO = ctypes.CDLL(ctypes.util.find_library("crypto"))
CRYPTO.EVP_CIPHER_CTX_new.restype = CRYPTO.EVP_aes_256_xts.restype = ctypes.c_void_p
ENCRYPTED, ERASURE = 5, 2


def secrets(folder):
    """Each replica's key, by its guest's id."""
    files = (path.read_bytes() for path in sorted(folder.glob("key-*")))
    return {int.from_bytes(file[24:32], "little"): file[52:84] for file in files if b"TercetKy" in file}


def subkey(secret, number, size):
    key = ctypes.create_string_buffer(size)
    SODIUM.crypto_kdf_derive_from_key(key, ctypes.c_size_t(size), ctypes.c_uint64(number), b"TercetKy", secret)
    return key


def plain_snapshot(path):
    """All of the file, with each page in its place."""
    contents = path.read_bytes()
    key = subkey(secrets(path.parent)[int(path.name[-16:], 16)], 2, 64)
    cipher, xts = ctypes.c_void_p(CRYPTO.EVP_CIPHER_CTX_new()), ctypes.c_void_p(CRYPTO.EVP_aes_256_xts())
    page, size, pages = ctypes.create_string_buffer(PAGE), ctypes.c_int(), []
    for at in range(len(contents) // PAGE):
        CRYPTO.EVP_DecryptInit_ex(cipher, xts, None, key, at.to_bytes(16, "little"))
        CRYPTO.EVP_DecryptUpdate(cipher, page, ctypes.byref(size), contents[at * PAGE:(at + 1) * PAGE], PAGE)
        pages.append(page.raw)
    CRYPTO.EVP_CIPHER_CTX_free(cipher)
    return b"".join(pages)


def varint(data, at):
    value = shift = 0
    while at < len(data):
        value |= (data[at] & 127) << shift
        at, shift = at + 1, shift + 7
        if data[at - 1] < 128:
            break
    return value, at


def encrypted_records(segment):
    """Each with its guest. It passes over the rest of a block that has any record in the clear."""
    start = 40
    while size := int.from_bytes(segment[start:start + 4], "little"):
        block, at = segment[start + 12:start + 12 + size], 0
        start += 12 + size
        while at < len(block):
            guest, at = varint(block, at)
            kind, at = varint(block, at)
            if kind == ENCRYPTED:
                length, at = varint(block, at)
                yield guest, block[at:at + length]
                at += length
            elif kind != ERASURE:
                break


def decrypt(record, key):
    """By AES-128-GCM. A record ends with its tag and its nonce. Empty if the key does not open it."""
    text, tag, nonce = record[:-28], record[-28:-12], record[-12:]
    plain, size = ctypes.create_string_buffer(len(text)), ctypes.byref(ctypes.c_int())
    cipher = ctypes.c_void_p(OPENSSL.EVP_CIPHER_CTX_new())
    OPENSSL.EVP_DecryptInit(cipher, ctypes.c_void_p(OPENSSL.EVP_aes_128_gcm()), key, nonce)
    OPENSSL.EVP_DecryptUpdate(cipher, plain, size, text, len(text))
    OPENSSL.EVP_CIPHER_CTX_ctrl(cipher, SET_TAG, len(tag), tag)
    is_genuine = OPENSSL.EVP_DecryptFinal(cipher, plain, size) > 0
    OPENSSL.EVP_CIPHER_CTX_free(cipher)
    return plain.raw if is_genuine else b""


def plain_log(folder):
    """Those of the log's records that the keys open, one after another."""
    keys, records = secrets(folder), []
    for path in sorted(folder.glob("log-*")):
        for guest, record in encrypted_records(path.read_bytes()):
            if guest in keys:
                records.append(decrypt(record, subkey(keys[guest], 1, 16)))
    return b"".join(records)


def modules(folder):
    """Without the keys of new guests, which lie among them for a moment."""
    found = []
    for path in folder.glob("module-*"):
        with contextlib.suppress(FileNotFoundError):
            if path.stat().st_size != 32:
                found.append(path)
    return found
