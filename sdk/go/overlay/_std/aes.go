package aes

import (
	"crypto/cipher"
	"crypto/internal/alias"
	tercet "crypto/internal/boring/sig"
	"errors"
	"slices"
	"sync"
)

// hostBlock keeps its key for the host, and expands it only for modes other than GCM.
type hostBlock struct {
	key []byte
	std func() cipher.Block
}

func NewCipher(key []byte) (cipher.Block, error) {
	if len(key) != 16 && len(key) != 24 && len(key) != 32 {
		return stdNewCipher(key)
	}
	kept := slices.Clone(key)
	return &hostBlock{kept, sync.OnceValue(func() cipher.Block {
		block, _ := stdNewCipher(kept)
		return block
	})}, nil
}

func (*hostBlock) BlockSize() int                { return BlockSize }
func (block *hostBlock) Encrypt(dst, src []byte) { block.std().Encrypt(dst, src) }
func (block *hostBlock) Decrypt(dst, src []byte) { block.std().Decrypt(dst, src) }

// NewGCM is what crypto/cipher looks for, once it has checked both sizes.
func (block *hostBlock) NewGCM(nonceSize, tagSize int) (cipher.AEAD, error) {
	return &hostGCM{block, nonceSize, tagSize}, nil
}

type hostGCM struct {
	block              *hostBlock
	nonceSize, tagSize int
}

var errHostOpen = errors.New("cipher: message authentication failed")

func (gcm *hostGCM) NonceSize() int { return gcm.nonceSize }
func (gcm *hostGCM) Overhead() int  { return gcm.tagSize }

func (gcm *hostGCM) Seal(dst, nonce, plain, associated []byte) []byte {
	all, out := extend(dst, len(plain)+gcm.tagSize)
	if len(nonce) == gcm.nonceSize && !alias.InexactOverlap(out, plain) &&
		tercet.Seal(out, gcm.block.key, nonce, plain, associated) {
		return all
	}
	return gcm.std().Seal(all[:len(dst)], nonce, plain, associated)
}

func (gcm *hostGCM) Open(dst, nonce, sealed, associated []byte) ([]byte, error) {
	all, out := extend(dst, max(0, len(sealed)-gcm.tagSize))
	if len(nonce) == gcm.nonceSize && len(sealed) >= gcm.tagSize && !alias.InexactOverlap(out, sealed) {
		if valid, handled := tercet.Open(out, gcm.block.key, nonce, sealed, associated); valid {
			return all, nil
		} else if handled {
			clear(out)
			return nil, errHostOpen
		}
	}
	return gcm.std().Open(all[:len(dst)], nonce, sealed, associated)
}

// crypto/cipher lets only one of the two sizes be unusual.
func (gcm *hostGCM) std() (mode cipher.AEAD) {
	if gcm.tagSize == BlockSize {
		mode, _ = cipher.NewGCMWithNonceSize(gcm.block.std(), gcm.nonceSize)
	} else {
		mode, _ = cipher.NewGCMWithTagSize(gcm.block.std(), gcm.tagSize)
	}
	return mode
}

func extend(bytes []byte, count int) (all, added []byte) {
	all = slices.Grow(bytes, count)[:len(bytes)+count]
	return all, all[len(bytes):]
}
