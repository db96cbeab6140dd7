# This needs Rust's library for WASI: `rustup target add wasm32-wasip1`, or on Debian the packages
# cargo and libstd-rust-dev-wasm32.
NAME := @NAME@

# The first compiler that has that library, under the target's new name or its old.
has = $(if $(wildcard $(shell $1 --print target-libdir --target $2 2>/dev/null)/libstd*),$1 $2)
FOUND := $(foreach rustc,rustc /usr/bin/rustc,$(foreach target,wasm32-wasip1 wasm32-wasi,$(call has,$(rustc),$(target))))
RUSTC := $(or $(word 1,$(FOUND)),rustc)
TARGET := $(or $(word 2,$(FOUND)),wasm32-wasip1)
export RUSTFLAGS += -Ctarget-feature=+bulk-memory

$(NAME).wasm: always
	RUSTC=$(RUSTC) $(RUSTC:rustc=cargo) build --bin guest --release --target $(TARGET) --target-dir target
	cp target/$(TARGET)/release/guest.wasm $@

include sdk/guest.mk
