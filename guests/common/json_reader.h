// Checks a JSON object strictly (RFC 8259) and picks the integers out of its top level.
#pragma once

#include <stdbool.h>
#include <stdint.h>

#include "tercet.h"

// Stands for any value but a plain integer of at most 18 digits.
#define JSON_NOT_INTEGER UINT64_MAX

// Says where a member's value goes, or null to ignore it. `name` is a WORD(): members with names
// of over eight bytes are always ignored.
typedef uint64_t* json_field_finder(uint64_t name, void* context);

// False if `text` is not one object. Eight zero bytes must follow it, as they do an event's body.
bool json_read_object(tercet_text text, json_field_finder* find, void* context);
