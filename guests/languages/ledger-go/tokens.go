//go:build rs256

package main

import (
	"crypto"
	"crypto/rsa"
	"crypto/sha256"
	"crypto/x509"
	"encoding/base64"
	"encoding/json"
	"log"
	"net/http"
	"os"
	"strings"
	"time"
)

// Every request must bring a JWT that was signed with RS256. ISSUER is the public key, as DER in base64.
func init() {
	encoded, _ := base64.StdEncoding.DecodeString(os.Getenv("ISSUER"))
	parsed, _ := x509.ParsePKIXPublicKey(encoded)
	issuer, isRSA := parsed.(*rsa.PublicKey)
	if !isRSA {
		log.Fatal("ISSUER is not a public key for RSA")
	}
	serveAnybody := serve
	serve = func(handler http.Handler) error {
		return serveAnybody(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			if isValidToken(strings.TrimPrefix(request.Header.Get("Authorization"), "Bearer "), issuer) {
				handler.ServeHTTP(writer, request)
			} else {
				writer.WriteHeader(http.StatusUnauthorized)
			}
		}))
	}
}

func decodePart(part string, into any) bool {
	text, err := base64.RawURLEncoding.DecodeString(part)
	return err == nil && json.Unmarshal(text, into) == nil
}

func isValidToken(token string, issuer *rsa.PublicKey) bool {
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
	if !isWhole || err != nil || !decodePart(first, &header) || header.Algorithm != "RS256" {
		return false
	}
	digest := sha256.Sum256([]byte(token[:len(first)+1+len(second)]))
	return rsa.VerifyPKCS1v15(issuer, crypto.SHA256, digest[:], signature) == nil &&
		decodePart(second, &claims) && claims.Merchant != "" && claims.Expiry > time.Now().Unix()
}
