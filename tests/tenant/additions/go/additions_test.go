package main

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"tercet"
)

func TestAPaymentIsBookedOutsideTercet(t *testing.T) {
	bank := httptest.NewServer(http.HandlerFunc(func(reply http.ResponseWriter, _ *http.Request) {
		reply.WriteHeader(http.StatusPaymentRequired)
	}))
	defer bank.Close()
	t.Setenv("BANK_URL", bank.URL)
	tercet.OnTimer(book)
	request, reply := httptest.NewRequest("POST", "/payments/1", strings.NewReader("{}")), httptest.NewRecorder()
	request.SetPathValue("order", "1")
	tercet.WithAwait(http.HandlerFunc(pay)).ServeHTTP(reply, request)
	if reply.Code != http.StatusPaymentRequired || reply.Body.String() != `{"state":"declined"}` {
		t.Fatal(reply)
	}
}

func TestTheStoreWorksOutsideTercet(t *testing.T) {
	runScript("put a/1 one\nput a/2 two\nput b \nput gone x")
	runScript("put a/1 lost\nfail  ")
	said, err := runScript("delete gone \ndelete a/2 \nput a/3 three\nget a/1 \nget b \nget gone \nkeys a/ ")
	if said != "one\n\nnone\na/1\na/3\n" || err != nil {
		t.Fatal(said, err)
	}
	if _, err := runScript("nest  "); err == nil {
		t.Fatal("a transaction began inside another")
	}
}
