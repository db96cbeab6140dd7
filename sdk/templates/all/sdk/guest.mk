# What a project does with its module, whatever the language. The Makefile sets NAME,
# and the settings are in tercet.toml.
.PHONY: run deploy upgrade always
.DELETE_ON_ERROR:

run: $(NAME).wasm
	tercet run $(FLAGS)

deploy: $(NAME).wasm
	tercet deploy $(FLAGS)

upgrade: $(NAME).wasm
	tercet upgrade $(FLAGS)
