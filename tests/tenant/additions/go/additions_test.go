package main

import "testing"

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
