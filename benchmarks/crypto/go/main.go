// A payment's cryptography, with Go's standard packages: it checks a token, encrypts a card, books
// that, and signs a webhook.
package main

import (
	"crypto"
	"crypto/aes"
	"crypto/cipher"
	"crypto/ecdsa"
	"crypto/hmac"
	"crypto/rand"
	"crypto/rsa"
	"crypto/sha256"
	"crypto/x509"
	"encoding/base64"
	"encoding/hex"
	"encoding/json"
	"io"
	"log"
	"math/big"
	"net/http"
	"os"
	"strings"
	"time"

	"tercet"
)

func must[T any](value T, err error) T {
	if err != nil {
		log.Fatal(err)
	}
	return value
}

var (
	issuer = must(x509.ParsePKIXPublicKey(must(base64.StdEncoding.DecodeString(os.Getenv("ISSUER")))))
	secret = []byte(os.Getenv("SECRET"))
	vault  = must(cipher.NewGCM(must(aes.NewCipher(secret))))
)

func isSigned(text string, signature []byte, algorithm string) bool {
	digest := sha256.Sum256([]byte(text))
	if key, isRSA := issuer.(*rsa.PublicKey); isRSA {
		return algorithm == "RS256" && rsa.VerifyPKCS1v15(key, crypto.SHA256, digest[:], signature) == nil
	}
	return algorithm == "ES256" && len(signature) == 64 && ecdsa.Verify(issuer.(*ecdsa.PublicKey), digest[:],
		new(big.Int).SetBytes(signature[:32]), new(big.Int).SetBytes(signature[32:]))
}

func decode(part string, into any) bool {
	text, err := base64.RawURLEncoding.DecodeString(part)
	return err == nil && json.Unmarshal(text, into) == nil
}

func merchantOf(token string) (string, bool) {
	var header struct {
		Algorithm string `json:"alg"`
	}
	var claims struct {
		Merchant string `json:"sub"`
		Expiry   int64  `json:"exp"`
	}
	first, rest, _ := strings.Cut(token, ".")
	second, third, isWhole := strings.Cut(rest, ".")
	signature, err := base64.RawURLEncoding.DecodeString(third)
	isValid := isWhole && err == nil && decode(first, &header) &&
		isSigned(token[:len(first)+1+len(second)], signature, header.Algorithm) &&
		decode(second, &claims) && claims.Expiry > time.Now().Unix()
	return claims.Merchant, isValid
}

func pay(writer http.ResponseWriter, request *http.Request) {
	merchant, isValid := merchantOf(strings.TrimPrefix(request.Header.Get("Authorization"), "Bearer "))
	if !isValid {
		writer.WriteHeader(http.StatusUnauthorized)
		return
	}
	var payment struct {
		Order string `json:"order"`
		Card  string `json:"card"`
	}
	if json.Unmarshal(must(io.ReadAll(request.Body)), &payment) != nil {
		writer.WriteHeader(http.StatusBadRequest)
		return
	}
	nonce := make([]byte, vault.NonceSize())
	must(rand.Read(nonce))
	sealed := vault.Seal(nonce, nonce, []byte(payment.Card), []byte(merchant))
	must(0, tercet.Transact(func(tx *tercet.Tx) error {
		tx.Put(payment.Order, sealed)
		return nil
	}))
	webhook := must(json.Marshal(struct {
		Order string `json:"order"`
		Card  []byte `json:"card"`
	}{payment.Order, sealed}))
	signer := hmac.New(sha256.New, secret)
	signer.Write(webhook)
	writer.Header().Set("Webhook-Signature", hex.EncodeToString(signer.Sum(nil)))
	writer.Header().Set("Content-Type", "application/json")
	writer.Write(webhook)
}

func main() { log.Fatal(tercet.Serve(http.HandlerFunc(pay))) }
