// For test_crypto.py. It uses Go's standard packages in ways that the host takes, and in ways that it
// leaves to Go, and writes down each result. Outside Tercet it only prints that.
package main

import (
	"bytes"
	"crypto"
	"crypto/aes"
	"crypto/cipher"
	"crypto/ecdsa"
	"crypto/ed25519"
	"crypto/elliptic"
	"crypto/hmac"
	"crypto/rand"
	"crypto/rsa"
	_ "crypto/sha1"
	"crypto/sha256"
	_ "crypto/sha512"
	"crypto/x509"
	"encoding/hex"
	"fmt"
	"io"
	"log"
	"math/big"
	"net/http"
	"os"
	"runtime"
	"time"

	"tercet"
)

func must[T any](value T, err error) T {
	if err != nil {
		log.Fatal(err)
	}
	return value
}

func some(size int) []byte { return bytes.Repeat([]byte("0123456789abc"), size/13+1)[:size:size] }

func brief(result []byte, err error) string {
	return fmt.Sprintf("%.8x %v", sha256.Sum256(result), err)
}

func panicOf(action func()) (cause any) {
	defer func() { cause = recover() }()
	action()
	return nil
}

func hashes(out io.Writer) {
	for _, hash := range []crypto.Hash{crypto.SHA1, crypto.SHA224, crypto.SHA256, crypto.SHA384, crypto.SHA512, crypto.SHA512_256} {
		plain, keyed := hash.New(), hmac.New(hash.New, some(200))
		for _, size := range []int{0, 55, 9, 129, 600_000} {
			io.MultiWriter(plain, keyed).Write(some(size))
			fmt.Fprintln(out, hash, size, brief(plain.Sum(keyed.Sum(nil)), nil))
		}
	}
}

func ciphers(out io.Writer) {
	for _, keySize := range []int{16, 24, 32} {
		key := some(keySize)
		block := must(aes.NewCipher(key))
		clear(key)
		text := some(32)
		cipher.NewCBCEncrypter(block, some(16)).CryptBlocks(text, text)
		fmt.Fprintln(out, "CBC", brief(text, nil))
		for _, mode := range []cipher.AEAD{must(cipher.NewGCM(block)), must(cipher.NewGCMWithTagSize(block, 12)),
			must(cipher.NewGCMWithNonceSize(block, 1)), must(cipher.NewGCMWithNonceSize(block, 200))} {
			nonce := some(mode.NonceSize())
			for _, size := range []int{0, 17} {
				sealed := mode.Seal(nil, nonce, some(size), some(5))
				inPlace := append(make([]byte, 0, 64), some(size)...)
				fmt.Fprintln(out, "GCM", brief(mode.Seal(nonce, nonce, some(size), nil), nil),
					brief(mode.Seal(inPlace[:0], nonce, inPlace, nil), nil), brief(mode.Open(nil, nonce, sealed, nil)),
					brief(mode.Open(nil, nonce, sealed[:8], some(5))), brief(mode.Open(sealed[:0], nonce, sealed, some(5))))
			}
			buffer := some(64)
			fmt.Fprintln(out, panicOf(func() { mode.Seal(nil, some(13), nil, nil) }),
				panicOf(func() { mode.Seal(buffer[:1], nonce, buffer[:16], nil) }))
		}
	}
	fmt.Fprintln(out, panicOf(func() { _, err := aes.NewCipher(some(17)); panic(err) }))
}

var rsaKey = must(x509.ParsePKCS8PrivateKey(must(hex.DecodeString(os.Getenv("RSA_KEY"))))).(*rsa.PrivateKey)

func rsaSignatures(out io.Writer) {
	public := &rsaKey.PublicKey
	for _, hash := range []crypto.Hash{crypto.SHA1, crypto.SHA256, crypto.SHA512, crypto.MD5} {
		digest := some(hash.Size())
		signature := must(rsaKey.Sign(nil, digest, hash))
		fmt.Fprintln(out, "PKCS1", brief(signature, nil), rsa.VerifyPKCS1v15(public, hash, digest, signature),
			rsa.VerifyPKCS1v15(public, hash, make([]byte, hash.Size()), signature), rsa.VerifyPKCS1v15(public, hash, digest, signature[1:]),
			brief(rsa.SignPKCS1v15(nil, rsaKey, hash, digest[1:])))
	}
	sizes := []int{rsa.PSSSaltLengthAuto, rsa.PSSSaltLengthEqualsHash, 5, 500, -2}
	for _, size := range sizes {
		signature, err := rsaKey.Sign(bytes.NewReader(some(2000)), some(32), &rsa.PSSOptions{SaltLength: size, Hash: crypto.SHA256})
		for _, wanted := range sizes {
			fmt.Fprintln(out, "PSS", size, wanted, brief(signature, err),
				rsa.VerifyPSS(public, crypto.SHA256, some(32), signature, &rsa.PSSOptions{SaltLength: wanted}))
		}
	}
}

func curveSignatures(out io.Writer) {
	for _, curve := range []elliptic.Curve{elliptic.P256(), elliptic.P224()} {
		key := &ecdsa.PrivateKey{PublicKey: ecdsa.PublicKey{Curve: curve, X: curve.Params().Gx, Y: curve.Params().Gy}, D: big.NewInt(1)}
		signature := must(key.Sign(rand.Reader, some(64), crypto.SHA512))
		r, s, err := ecdsa.Sign(rand.Reader, key, some(32))
		// A digest of 33 bytes is the same to ECDSA, but is left to Go's own code.
		fmt.Fprintln(out, "ECDSA", err, ecdsa.VerifyASN1(&key.PublicKey, some(64), signature), ecdsa.VerifyASN1(&key.PublicKey, some(33), signature),
			ecdsa.VerifyASN1(&key.PublicKey, some(20), signature), ecdsa.VerifyASN1(&key.PublicKey, some(64), append(signature, 0)),
			ecdsa.Verify(&key.PublicKey, some(32), r, s), ecdsa.Verify(&key.PublicKey, some(32), r, new(big.Int).Neg(s)),
			ecdsa.Verify(&key.PublicKey, some(32), r, new(big.Int).Add(s, curve.Params().N)),
			ecdsa.Verify(&ecdsa.PublicKey{Curve: curve, X: r, Y: s}, some(32), r, s))
	}
	key := ed25519.NewKeyFromSeed(some(32))
	public := key.Public().(ed25519.PublicKey)
	for _, options := range []*ed25519.Options{{}, {Context: "pay"}, {Hash: crypto.SHA512}} {
		signature := must(key.Sign(nil, some(64), options))
		fmt.Fprintln(out, "Ed25519", brief(key, nil), brief(signature, nil), ed25519.Verify(public, some(64), signature),
			ed25519.Verify(public, nil, signature), ed25519.VerifyWithOptions(public, some(64), signature, options))
	}
	fmt.Fprintln(out, panicOf(func() { ed25519.Verify(some(31), nil, nil) }), panicOf(func() { ed25519.NewKeyFromSeed(nil) }))
}

// Tells each operation's time in units of a loop, since busy hosts may slow the guest's clock.
func costs(out io.Writer) {
	timed := func(action func()) time.Duration {
		shortest := time.Hour
		for range 3 {
			began := time.Now()
			action()
			shortest = min(shortest, time.Since(began))
		}
		return shortest
	}
	p256, edwards := elliptic.P256(), ed25519.NewKeyFromSeed(some(32))
	key := &ecdsa.PrivateKey{PublicKey: ecdsa.PublicKey{Curve: p256, X: p256.Params().Gx, Y: p256.Params().Gy}, D: big.NewInt(1)}
	digest, large := some(32), some(100_000)
	signature := must(rsaKey.Sign(nil, digest, crypto.SHA256))
	for name, action := range map[string]func(){
		"RSA-verify": func() { rsa.VerifyPKCS1v15(&rsaKey.PublicKey, crypto.SHA256, digest, signature) },
		"RSA-sign":   func() { rsaKey.Sign(nil, digest, crypto.SHA256) },
		"ECDSA":      func() { ecdsa.VerifyASN1(&key.PublicKey, digest, must(key.Sign(rand.Reader, digest, crypto.SHA256))) },
		"Ed25519":    func() { ed25519.Verify(edwards.Public().(ed25519.PublicKey), digest, ed25519.Sign(edwards, digest)) },
		"SHA-256":    func() { sha256.Sum256(large) },
		"AES-GCM":    func() { must(cipher.NewGCM(must(aes.NewCipher(digest)))).Seal(nil, digest[:12], large, nil) },
	} {
		unit := timed(func() {
			for range 100_000 {
			}
		})
		fmt.Fprintln(out, name, float64(timed(action))/float64(unit))
	}
}

func main() {
	parts := map[string]func(io.Writer){"hashes": hashes, "ciphers": ciphers, "rsa": rsaSignatures, "curves": curveSignatures, "costs": costs}
	if runtime.GOOS != "wasip1" {
		parts[os.Args[1]](os.Stdout)
		return
	}
	http.HandleFunc("/{part}", func(w http.ResponseWriter, r *http.Request) { parts[r.PathValue("part")](w) })
	http.HandleFunc("/call", func(w http.ResponseWriter, r *http.Request) {
		clone := &http.Client{Transport: http.DefaultTransport.(*http.Transport).Clone()}
		for _, client := range []*http.Client{http.DefaultClient, {Timeout: time.Minute}, clone} {
			if response, err := client.Post(r.URL.RawQuery, "text/plain", bytes.NewReader(some(5))); err == nil {
				// A client sets Cancel only if it spends a goroutine on the timeout.
				fmt.Fprintln(w, response.StatusCode, response.Request.Cancel)
			} else {
				fmt.Fprintln(w, err)
			}
		}
	})
	http.HandleFunc("/zone", func(w http.ResponseWriter, r *http.Request) {
		fmt.Fprint(w, time.Date(2024, 7, 1, 3, 0, 0, 0, time.UTC).In(must(time.LoadLocation(r.URL.RawQuery))))
	})
	log.Fatal(tercet.Serve(nil))
}
