package ecdsa

import (
	"crypto/elliptic"
	tercet "crypto/internal/boring/sig"
	"io"
	"math/big"
)

const hostNumberSize = 32

// Go does not say which hash made a digest. The host needs one only to derive the nonce, and refuses
// a size that none of its hashes has.
func hostHash(digest []byte) uint32 {
	if len(digest) == 20 {
		return tercet.SHA1
	}
	return uint32(8 * len(digest))
}

// hostNumbers gives nil if one of them does not fit.
func hostNumbers(numbers ...*big.Int) []byte {
	bytes := make([]byte, hostNumberSize*len(numbers))
	for index, number := range numbers {
		if number == nil || number.Sign() < 0 || number.BitLen() > 8*hostNumberSize {
			return nil
		}
		number.FillBytes(bytes[hostNumberSize*index:][:hostNumberSize])
	}
	return bytes
}

func hostSign(private *PrivateKey, digest []byte) (r, s []byte, handled bool) {
	signature := make([]byte, 2*hostNumberSize)
	handled = private.Curve == elliptic.P256() && tercet.Sign(signature, tercet.ECDSA, hostHash(digest),
		tercet.Key(tercet.P256Private, hostNumbers(private.D)), digest, nil)
	return signature[:hostNumberSize], signature[hostNumberSize:], handled
}

func hostVerify(public *PublicKey, digest []byte, r, s *big.Int) (valid, handled bool) {
	if public.Curve != elliptic.P256() {
		return false, false
	}
	key := tercet.Key(tercet.P256Public, hostNumbers(public.X), hostNumbers(public.Y))
	return tercet.Verify(tercet.ECDSA, hostHash(digest), key, digest, hostNumbers(r, s), 0)
}

func Sign(random io.Reader, private *PrivateKey, digest []byte) (*big.Int, *big.Int, error) {
	if r, s, handled := hostSign(private, digest); handled {
		return new(big.Int).SetBytes(r), new(big.Int).SetBytes(s), nil
	}
	return stdSign(random, private, digest)
}

func SignASN1(random io.Reader, private *PrivateKey, digest []byte) ([]byte, error) {
	if r, s, handled := hostSign(private, digest); handled {
		return encodeSignature(r, s)
	}
	return stdSignASN1(random, private, digest)
}

func Verify(public *PublicKey, digest []byte, r, s *big.Int) bool {
	if valid, handled := hostVerify(public, digest, r, s); handled {
		return valid
	}
	return stdVerify(public, digest, r, s)
}

func VerifyASN1(public *PublicKey, digest, signature []byte) bool {
	r, s, err := parseSignature(signature)
	if err != nil {
		return false
	}
	if valid, handled := hostVerify(public, digest, new(big.Int).SetBytes(r), new(big.Int).SetBytes(s)); handled {
		return valid
	}
	return stdVerifyASN1(public, digest, signature)
}
