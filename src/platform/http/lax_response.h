// Rewrites what careless servers send, and curl takes, into what llhttp takes. Whatever could be
// read in two ways is left as it is, for llhttp to refuse.
#pragma once

#include "common/base/bytes.h"

namespace tercet::http {

// `head` ends with its empty line. It mends bare line feeds, blanks in the status line or before a
// colon, folded lines, control characters in values, and a length that is repeated or stands beside
// "chunked". It drops lines that are no headers. If the framing was in doubt, the head says
// "Connection: close", so that no later response can be misread.
Bytes tidy_head(ByteView head);

// Takes blanks, leading zeros and extensions off the line that begins a chunk.
Bytes tidy_chunk_size(ByteView line);

}  // namespace tercet::http
