"""Shops, their banks and their webhooks, while operators' commands meet failures. See ../README.md."""
