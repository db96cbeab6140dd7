# What a project does with its module, whatever the language. The Makefile sets NAME,
# and the settings are in tercet.toml.
.PHONY: run deploy upgrade always check-module
.DELETE_ON_ERROR:

run: check-module
	tercet run $(FLAGS)

deploy: check-module
	tercet deploy $(FLAGS)

upgrade: check-module
	tercet upgrade $(FLAGS)

# The commands take the module that tercet.toml names. That must not be what an earlier build left.
check-module: $(NAME).wasm
	@module=$$(sed -n "s/^ *module *= *[\"']\([^\"']*\).*/\1/p" tercet.toml 2>/dev/null | head -n 1); \
	if [ -e "$$module" ] && [ "$$module" -ot $< ]; then \
	  echo "tercet.toml names $$module, but this Makefile builds $<: make the two agree" >&2; exit 1; \
	fi
