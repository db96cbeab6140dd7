// The smallest useful guest: it greets whoever the X-Name header says.
#include <stdio.h>

#include "tercet.h"

int main(void) {
  tercet_event request;
  while (tercet_next(&request, TERCET_FOREVER)) {
    tercet_text name = tercet_header(&request, "X-Name");
    if (!name.data) name = TERCET_TEXT("stranger");
    printf("%s %s\n", request.method.data, request.target.data);

    char greeting[100];
    snprintf(greeting, sizeof greeting, "Hello, %.*s.\n", (int)name.size, name.data);
    tercet_reply(request.id, 200, TERCET_TEXT("Content-Type: text/plain\r\n"),
                 tercet_string(greeting));
  }
}
