package ed25519

import (
	"bytes"
	"crypto"
	tercet "crypto/internal/boring/sig"
	"io"
)

// hostPublicKey gives nil for a seed of the wrong size.
func hostPublicKey(seed []byte) []byte {
	const header = 3 // The key's kind, and its member's size.
	key := make([]byte, header+PublicKeySize)
	if !tercet.PublicKey(key, tercet.Key(tercet.Ed25519Private, seed)) {
		return nil
	}
	return key[header:]
}

func NewKeyFromSeed(seed []byte) PrivateKey {
	if public := hostPublicKey(seed); public != nil {
		return append(bytes.Clone(seed), public...)
	}
	return stdNewKeyFromSeed(seed)
}

func Sign(private PrivateKey, message []byte) []byte {
	signature := make([]byte, SignatureSize)
	if len(private) == PrivateKeySize &&
		tercet.Sign(signature, tercet.Ed25519, 0, tercet.Key(tercet.Ed25519Private, private[:SeedSize]), message, nil) {
		return signature
	}
	return stdSign(private, message)
}

func (private PrivateKey) Sign(random io.Reader, message []byte, options crypto.SignerOpts) ([]byte, error) {
	if variant, isVariant := options.(*Options); options.HashFunc() != 0 || isVariant && variant.Context != "" {
		return private.stdSign(random, message, options)
	}
	return Sign(private, message), nil
}

func Verify(public PublicKey, message, signature []byte) bool {
	key := tercet.Key(tercet.Ed25519Public, public)
	if valid, handled := tercet.Verify(tercet.Ed25519, 0, key, message, signature, 0); handled {
		return valid
	}
	return stdVerify(public, message, signature)
}
