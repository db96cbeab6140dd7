package gcm

import (
	tercet "crypto/internal/boring/sig"
	"crypto/internal/fips140/aes"
)

func seal(out []byte, mode *GCM, nonce, plain, associated []byte) {
	key := aes.AppendKey(make([]byte, 0, 32), &mode.cipher)
	if !tercet.Seal(out[:len(plain)+mode.tagSize], key, nonce, plain, associated) {
		stdseal(out, mode, nonce, plain, associated)
	}
}

func open(out []byte, mode *GCM, nonce, sealed, associated []byte) error {
	key := aes.AppendKey(make([]byte, 0, 32), &mode.cipher)
	if valid, handled := tercet.Open(out[:len(sealed)-mode.tagSize], key, nonce, sealed, associated); valid {
		return nil
	} else if handled {
		return errOpen
	}
	return stdopen(out, mode, nonce, sealed, associated)
}
