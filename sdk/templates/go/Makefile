# This needs Go 1.22 or later. On Debian 12 that is golang-1.23-go, from bookworm-backports.
NAME := @NAME@
GO ?= $(lastword go $(sort $(wildcard /usr/lib/go-1.2[2-9]/bin/go)))

# With the overlay, Go's standard packages leave their cryptography and their JSON to the host.
$(NAME).wasm: always
	overlay=$$($(GO) run tercet/overlay) && GOOS=wasip1 GOARCH=wasm $(GO) build -overlay "$$overlay" -o $@ .

include sdk/guest.mk
