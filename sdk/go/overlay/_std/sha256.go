package sha256

import tercet "crypto/internal/boring/sig"

func block(state *digest, blocks []byte) { tercet.HashBlocks(tercet.SHA256, &state.h[0], blocks) }
