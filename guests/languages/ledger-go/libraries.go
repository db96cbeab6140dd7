//go:build large

package main

import (
	"database/sql"
	"encoding/xml"
	"html/template"
	"log/slog"
	"net/http"
	"net/http/httputil"
	"net/smtp"
	"os"
	_ "time/tzdata"
)

// What a real service links, to make a module of that size. The linker cannot tell that it is
// never used.
func init() {
	if os.Getenv("LIST_LIBRARIES") != "" {
		slog.Info("libraries", "all", []any{
			http.Get, http.ListenAndServeTLS, httputil.NewSingleHostReverseProxy, smtp.SendMail,
			sql.Open, (*sql.DB).Query, (*template.Template).Execute, xml.Marshal, xml.Unmarshal,
		})
	}
}
