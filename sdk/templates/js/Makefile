# This needs Node and npm. It also compiles QuickJS, once, which on Debian needs clang, lld,
# wasi-libc and libclang-rt-14-dev-wasm32.
NAME := @NAME@

$(NAME).wasm: node_modules always
	node sdk/js/build.mjs index.js $@

node_modules: package.json $(wildcard package-lock.json)
	npm install --no-audit --no-fund
	touch $@

include sdk/guest.mk
