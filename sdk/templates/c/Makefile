# On Debian this needs clang, lld, wasi-libc and libclang-rt-14-dev-wasm32.
NAME := @NAME@
CLANG ?= clang

# With a plain -O2, clang would also run wasm-opt if it is installed, which drops functions' names.
$(NAME).wasm: $(wildcard *.c *.h)
	$(CLANG) --target=wasm32-wasi -Xclang -O2 -Wall -Wextra -Isdk $(wildcard *.c) -Wl,--strip-debug -o $@

include sdk/guest.mk
