package sha1

import tercet "crypto/internal/boring/sig"

func block(state *digest, blocks []byte) { tercet.HashBlocks(tercet.SHA1, &state.h[0], blocks) }
