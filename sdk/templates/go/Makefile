# This needs Go 1.22 or later. On Debian 12 that is golang-1.23-go, from bookworm-backports.
NAME := @NAME@
GO ?= $(lastword go $(sort $(wildcard /usr/lib/go-1.2[2-9]/bin/go)))

$(NAME).wasm: always
	GOOS=wasip1 GOARCH=wasm $(GO) build -o $@ .

include sdk/guest.mk
