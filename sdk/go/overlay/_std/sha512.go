package sha512

import tercet "crypto/internal/boring/sig"

func block(state *digest, blocks []byte) { tercet.HashBlocks(tercet.SHA512, &state.h[0], blocks) }
