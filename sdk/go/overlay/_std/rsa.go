package rsa

import (
	"crypto"
	tercet "crypto/internal/boring/sig"
	"io"
	"math"
	"math/big"
	"unsafe"
)

// Any other gives 0, which the host refuses.
var hostHashes = map[crypto.Hash]uint32{
	crypto.SHA1: tercet.SHA1, crypto.SHA224: tercet.SHA224, crypto.SHA256: tercet.SHA256,
	crypto.SHA384: tercet.SHA384, crypto.SHA512: tercet.SHA512,
}

// What number.Bytes gives, a word at a time.
func hostBytes(number *big.Int) []byte {
	const evenBytes, evenPairs = 0x00ff00ff00ff00ff, 0x0000ffff0000ffff
	words := number.Bits()
	reversed := make([]big.Word, len(words))
	for i, word := range words {
		word = word&evenBytes<<8 | word>>8&evenBytes
		word = word&evenPairs<<16 | word>>16&evenPairs
		reversed[len(words)-1-i] = word<<32 | word>>32
	}
	bytes := unsafe.Slice((*byte)(unsafe.Pointer(unsafe.SliceData(reversed))), 8*len(words))
	return bytes[len(bytes)-(number.BitLen()+7)/8:]
}

func hostKey(kind byte, public *PublicKey, secrets ...*big.Int) []byte {
	members := make([][]byte, 0, 8)
	for _, number := range append([]*big.Int{public.N, big.NewInt(int64(public.E))}, secrets...) {
		if number == nil || number.Sign() < 0 || public.E > math.MaxInt32 {
			return nil
		}
		members = append(members, hostBytes(number))
	}
	return tercet.Key(kind, members...)
}

func hostSign(scheme uint32, private *PrivateKey, hash crypto.Hash, digest, salt []byte) ([]byte, bool) {
	if len(private.Primes) != 2 {
		return nil, false
	}
	crt := &private.Precomputed
	key := hostKey(tercet.RSAPrivate, &private.PublicKey, new(big.Int), private.Primes[0], private.Primes[1],
		crt.Dp, crt.Dq, crt.Qinv)
	if key == nil {
		return nil, false
	}
	signature := make([]byte, private.Size())
	return signature, tercet.Sign(signature, scheme, hostHashes[hash], key, digest, salt)
}

func hostVerify(scheme uint32, public *PublicKey, hash crypto.Hash, digest, signature []byte, saltSize int) (handled bool, err error) {
	key := hostKey(tercet.RSAPublic, public)
	valid, handled := tercet.Verify(scheme, hostHashes[hash], key, digest, signature, int32(min(saltSize, math.MaxInt32)))
	if !valid {
		err = ErrVerification
	}
	return handled, err
}

func SignPKCS1v15(random io.Reader, private *PrivateKey, hash crypto.Hash, digest []byte) ([]byte, error) {
	if signature, handled := hostSign(tercet.PKCS1, private, hash, digest, nil); handled {
		return signature, nil
	}
	return stdSignPKCS1v15(random, private, hash, digest)
}

func VerifyPKCS1v15(public *PublicKey, hash crypto.Hash, digest, signature []byte) error {
	if handled, err := hostVerify(tercet.PKCS1, public, hash, digest, signature, 0); handled {
		return err
	}
	return stdVerifyPKCS1v15(public, hash, digest, signature)
}

func SignPSS(random io.Reader, private *PrivateKey, hash crypto.Hash, digest []byte, options *PSSOptions) ([]byte, error) {
	if options != nil && options.Hash != 0 {
		hash = options.Hash
	}
	saltSize := options.saltLength()
	if saltSize == PSSSaltLengthEqualsHash {
		saltSize = len(digest)
	} else if saltSize == PSSSaltLengthAuto && private.N != nil {
		saltSize = (private.N.BitLen()+6)/8 - 2 - len(digest)
	}
	if saltSize > 0 && hostHashes[hash] != 0 {
		salt := make([]byte, saltSize)
		if _, err := io.ReadFull(random, salt); err != nil {
			return nil, err
		}
		if signature, handled := hostSign(tercet.PSS, private, hash, digest, salt); handled {
			return signature, nil
		}
	}
	return stdSignPSS(random, private, hash, digest, options)
}

func VerifyPSS(public *PublicKey, hash crypto.Hash, digest, signature []byte, options *PSSOptions) error {
	saltSize := options.saltLength()
	if saltSize == PSSSaltLengthEqualsHash {
		saltSize = len(digest)
	} else if saltSize == PSSSaltLengthAuto {
		saltSize = tercet.AnySaltSize
	}
	if handled, err := hostVerify(tercet.PSS, public, hash, digest, signature, saltSize); handled {
		return err
	}
	return stdVerifyPSS(public, hash, digest, signature, options)
}
