// The merchants and the issuer, and what each payment has met.
package main

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	cryptorand "crypto/rand"
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"encoding/base64"
	"encoding/json"
	"encoding/pem"
	"fmt"
	"io"
	"log"
	"math"
	"math/rand/v2"
	"net"
	"net/http"
	"os"
	"os/exec"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"
)

const (
	issuersTime = 300 * time.Millisecond
	firstCard   = 4242_0000_0000_0000
	merchants   = 1000
)

type payment struct {
	latency                      time.Duration // From when it was due. Zero until it has a reply.
	isRefused, isDeferred, isBad bool
	issuerKey                    string
	isTold                       bool
}

type world struct {
	issuer, merchants string // Their origins.
	tokenKey          *ecdsa.PrivateKey
	tokens            [merchants]string

	sync.Mutex
	payments []payment      // An order is an index.
	refusals map[string]int // By their status and reason.
}

func stateOf(order int) string {
	if order%11 == 0 {
		return "declined"
	}
	return "approved"
}

func amountOf(order int) int { return 1 + order%99_000 }

func chargeOf(order int) string {
	return fmt.Sprintf(`{"order":"%d","card":"%d","amount":%d}`, order, firstCard+order, amountOf(order))
}

func receiptOf(order int, state string) string {
	return fmt.Sprintf(`{"order":"%d","amount":%d,"state":"%s"}`, order, amountOf(order), state)
}

// It writes the files that the acquirer's manifest names into folder.
func newWorld(folder string, payments int) *world {
	w := &world{tokenKey: must(ecdsa.GenerateKey(elliptic.P256(), cryptorand.Reader)), payments: make([]payment, payments), refusals: map[string]int{}}
	for merchant := range w.tokens {
		w.tokens[merchant] = w.newToken(merchant)
	}
	public := pem.EncodeToMemory(&pem.Block{Type: "PUBLIC KEY", Bytes: must(x509.MarshalPKIXPublicKey(w.tokenKey.Public()))})
	for name, content := range map[string]string{"token.pem": string(public), "card.key": strings.Repeat("a", 64), "webhook.key": strings.Repeat("b", 64)} {
		check(os.WriteFile(folder+"/"+name, []byte(content), 0o600))
	}
	for _, name := range []string{"issuer", "acquirer"} {
		check(exec.Command("openssl", "req", "-x509", "-newkey", "ec", "-pkeyopt", "ec_paramgen_curve:P-256", "-nodes", "-keyout", folder+"/"+name+".key",
			"-out", folder+"/"+name+".crt", "-subj", "/CN="+name, "-addext", "subjectAltName=IP:127.0.0.1").Run())
	}
	clients := x509.NewCertPool()
	clients.AppendCertsFromPEM(must(os.ReadFile(folder + "/acquirer.crt")))
	issuer := &http.Server{Handler: http.HandlerFunc(w.charge), ErrorLog: log.New(io.Discard, "", 0),
		TLSConfig: &tls.Config{ClientAuth: tls.RequireAndVerifyClientCert, ClientCAs: clients}}
	secure, plain := must(net.Listen("tcp", "127.0.0.1:0")), must(net.Listen("tcp", "127.0.0.1:0"))
	go issuer.ServeTLS(secure, folder+"/issuer.crt", folder+"/issuer.key")
	go http.Serve(plain, http.HandlerFunc(w.takeWebhook))
	w.issuer, w.merchants = "https://"+secure.Addr().String(), "http://"+plain.Addr().String()
	return w
}

func (w *world) newToken(merchant int) string {
	encode := base64.RawURLEncoding.EncodeToString
	text := encode([]byte(`{"alg":"ES256","typ":"JWT"}`)) + "." +
		encode(fmt.Appendf(nil, `{"sub":"merchant-%d","aud":"payments","exp":%d}`, merchant, time.Now().Unix()+3600))
	digest := sha256.Sum256([]byte(text))
	r, s, err := ecdsa.Sign(cryptorand.Reader, w.tokenKey, digest[:])
	check(err)
	return text + "." + encode(append(r.FillBytes(make([]byte, 32)), s.FillBytes(make([]byte, 32))...))
}

func (w *world) note(order int, change func(*payment)) {
	w.Lock()
	defer w.Unlock()
	change(&w.payments[order])
}

func readOrder(request *http.Request) (order int, body string) {
	text, err := io.ReadAll(request.Body)
	if err != nil {
		panic(http.ErrAbortHandler)
	}
	var named struct{ Order string }
	check(json.Unmarshal(text, &named))
	return must(strconv.Atoi(named.Order)), string(text)
}

// The issuer charges once for each key.
func (w *world) charge(reply http.ResponseWriter, request *http.Request) {
	order, body := readOrder(request)
	key := request.Header.Get("Idempotency-Key")
	w.note(order, func(p *payment) {
		p.isBad = p.isBad || body != chargeOf(order) || (p.issuerKey != "" && p.issuerKey != key)
		p.issuerKey = key
	})
	time.Sleep(issuersTime)
	if stateOf(order) == "declined" {
		reply.WriteHeader(http.StatusPaymentRequired)
	}
}

func (w *world) takeWebhook(_ http.ResponseWriter, request *http.Request) {
	order, body := readOrder(request)
	w.note(order, func(p *payment) {
		p.isBad = p.isBad || body != receiptOf(order, stateOf(order)) || p.issuerKey == ""
		p.isTold = true
	})
}

func paymentsInRise() float64 { return float64(*rate) * rise.Seconds() / 2 }

func secondsUntil(order float64) float64 {
	if order < paymentsInRise() {
		return rise.Seconds() * math.Sqrt(order/paymentsInRise())
	}
	return rise.Seconds() + (order-paymentsInRise())/float64(*rate)
}

// An open loop, in which a few merchants send most payments.
func (w *world) offer(url string) {
	client := &http.Client{Transport: &http.Transport{MaxIdleConnsPerHost: 1 << 15, MaxConnsPerHost: 1 << 14}}
	began := time.Now()
	for order := range w.payments {
		due := began.Add(time.Duration(secondsUntil(float64(order)) * float64(time.Second)))
		time.Sleep(time.Until(due))
		go w.pay(client, url, order, due)
	}
}

// As a good client would, it backs off, and repeats the request under one key until that is answered.
func (w *world) pay(client *http.Client, url string, order int, due time.Time) {
	merchant := int(math.Pow(merchants, rand.Float64()))
	token := w.tokens[merchant]
	if *freshTokens {
		token = w.newToken(merchant)
	}
	stamp := due.UnixMilli()
	key := fmt.Sprintf("%08x-%04x-7000-8000-%012x", stamp>>16, stamp&0xffff, order)
	for pause := 250 * time.Millisecond; ; pause = min(2*pause, 4*time.Second) {
		request := must(http.NewRequest("POST", url, strings.NewReader(chargeOf(order))))
		request.Header = http.Header{"Authorization": {"Bearer " + token}, "Content-Type": {"application/json"}, "Idempotency-Key": {key}}
		status, body := send(client, request)
		if !slices.Contains([]int{0, 429, 503, 504}, status) {
			w.note(order, func(p *payment) {
				p.latency, p.isDeferred = time.Since(due), status/100 == 2 && body == receiptOf(order, "charging")
				isConfirmed := status == http.StatusOK && body == receiptOf(order, stateOf(order)) && p.issuerKey != ""
				p.isBad = p.isBad || !(isConfirmed || p.isDeferred)
			})
			return
		}
		w.note(order, func(p *payment) {
			var problem struct{ Detail string }
			if json.Unmarshal([]byte(body), &problem) == nil {
				body = problem.Detail
			}
			p.isRefused = true
			w.refusals[fmt.Sprint(status, " ", strings.TrimSpace(body))]++
		})
		time.Sleep(pause/2 + rand.N(pause))
	}
}

// Status 0 means that the connection failed.
func send(client *http.Client, request *http.Request) (int, string) {
	response, err := client.Do(request)
	if err != nil {
		return 0, ""
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	if err != nil {
		return 0, ""
	}
	return response.StatusCode, string(body)
}

func (w *world) awaitEnd(patience time.Duration) {
	for end := time.Now().Add(patience); w.sum(1).unfinished > 0 && time.Now().Before(end); {
		time.Sleep(500 * time.Millisecond)
	}
}

type figures struct {
	p50, p99, firstP99                   time.Duration
	refused, deferred, unfinished, wrong int
}

// The first payments count for all but p50 and p99. One with no reply counts as taking an hour.
func (w *world) sum(first int) (all figures) {
	w.Lock()
	defer w.Unlock()
	latencies := make([]time.Duration, len(w.payments))
	count := func(total *int, counts bool) {
		if counts {
			*total++
		}
	}
	for order, p := range w.payments {
		if latencies[order] = p.latency; p.latency == 0 {
			latencies[order] = time.Hour
		}
		count(&all.refused, p.isRefused)
		count(&all.deferred, p.isDeferred)
		count(&all.unfinished, p.latency == 0 || !p.isTold)
		count(&all.wrong, p.isBad)
	}
	early, rest := latencies[:first], latencies[first:]
	slices.Sort(early)
	slices.Sort(rest)
	all.firstP99, all.p50, all.p99 = early[first*99/100], rest[len(rest)/2], rest[len(rest)*99/100]
	return all
}
