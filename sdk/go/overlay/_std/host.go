// The host's cryptographic functions, which sdk/tercet_crypto.h describes. An overlay cannot add a
// package to the standard library, so they join the smallest that all its cryptography may import.

package sig

import "unsafe"

// Hashes, schemes and kinds of key.
const (
	SHA1, SHA224, SHA256, SHA384, SHA512 = 1, 224, 256, 384, 512

	PKCS1, PSS, ECDSA, Ed25519 = 1, 2, 3, 4

	RSAPublic, RSAPrivate         = 1, 2
	P256Public, P256Private       = 3, 4
	Ed25519Public, Ed25519Private = 5, 6
)

const (
	AnySaltSize = -1
	mismatch    = -1
	maxBlocks   = 256 << 10
)

//go:wasmimport tercet hash_blocks
//go:noescape
func hashBlocks(hash uint32, state, blocks unsafe.Pointer, size uint32) int32

//go:wasmimport tercet aes_gcm_seal
//go:noescape
func seal(key unsafe.Pointer, keySize uint32, nonce unsafe.Pointer, nonceSize uint32,
	associated unsafe.Pointer, associatedSize uint32, text unsafe.Pointer, textSize, tagSize uint32,
	out unsafe.Pointer) int32

//go:wasmimport tercet aes_gcm_open
//go:noescape
func open(key unsafe.Pointer, keySize uint32, nonce unsafe.Pointer, nonceSize uint32,
	associated unsafe.Pointer, associatedSize uint32, text unsafe.Pointer, textSize, tagSize uint32,
	out unsafe.Pointer) int32

//go:wasmimport tercet public_key
//go:noescape
func publicKey(key unsafe.Pointer, keySize uint32, out unsafe.Pointer, capacity uint32) int32

//go:wasmimport tercet sign
//go:noescape
func sign(scheme, hash uint32, key unsafe.Pointer, keySize uint32, input unsafe.Pointer, inputSize uint32,
	salt unsafe.Pointer, saltSize uint32, out unsafe.Pointer, capacity uint32) int32

//go:wasmimport tercet verify
//go:noescape
func verify(scheme, hash uint32, key unsafe.Pointer, keySize uint32, input unsafe.Pointer, inputSize uint32,
	signature unsafe.Pointer, signatureSize uint32, saltSize int32) int32

func at(bytes []byte) unsafe.Pointer { return unsafe.Pointer(unsafe.SliceData(bytes)) }
func size(bytes []byte) uint32       { return uint32(len(bytes)) }

// HashBlocks runs a compression function on the words at state.
func HashBlocks[Word uint32 | uint64](hash uint32, state *Word, blocks []byte) {
	for len(blocks) > 0 {
		some := blocks[:min(len(blocks), maxBlocks)]
		if hashBlocks(hash, unsafe.Pointer(state), at(some), size(some)) < 0 {
			panic("tercet: a hash was given part of a block")
		}
		blocks = blocks[len(some):]
	}
}

// Key puts a key in the host's form. It gives nil, which the host refuses, if that is impossible.
func Key(kind byte, members ...[]byte) []byte {
	total := 1
	for _, member := range members {
		total += 2 + len(member)
	}
	if total > 0xffff {
		return nil
	}
	key := append(make([]byte, 0, total), kind)
	for _, member := range members {
		key = append(append(key, byte(len(member)>>8), byte(len(member))), member...)
	}
	return key
}

// In all that follow, `handled` is false if the host does not take these arguments. `out` has exactly
// the result's size.

func Seal(out, key, nonce, plain, associated []byte) (handled bool) {
	return seal(at(key), size(key), at(nonce), size(nonce), at(associated), size(associated),
		at(plain), size(plain), size(out)-size(plain), at(out)) >= 0
}

func Open(out, key, nonce, sealed, associated []byte) (valid, handled bool) {
	result := open(at(key), size(key), at(nonce), size(nonce), at(associated), size(associated),
		at(sealed), size(sealed), size(sealed)-size(out), at(out))
	return result >= 0, result >= mismatch
}

func PublicKey(out, key []byte) (handled bool) {
	return publicKey(at(key), size(key), at(out), size(out)) == int32(len(out))
}

func Sign(out []byte, scheme, hash uint32, key, input, salt []byte) (handled bool) {
	return sign(scheme, hash, at(key), size(key), at(input), size(input), at(salt), size(salt),
		at(out), size(out)) == int32(len(out))
}

func Verify(scheme, hash uint32, key, input, signature []byte, saltSize int32) (valid, handled bool) {
	result := verify(scheme, hash, at(key), size(key), at(input), size(input),
		at(signature), size(signature), saltSize)
	return result >= 0, result >= mismatch
}
