package rondo

import (
	"regexp"
	"strings"
)

var returningKeyword = regexp.MustCompile(`(?i)\bRETURNING\b`)

func isWrite(statement string) bool {
	text := skipComments(statement)
	return hasKeyword(text, "INSERT") || hasKeyword(text, "UPDATE") || hasKeyword(text, "DELETE") || hasKeyword(text, "BEGIN")
}

func returnsDeletedRow(statement string) bool {
	return hasKeyword(skipComments(statement), "DELETE") && returningKeyword.MatchString(statement)
}

// isMetadataChange reports whether statement changes the schema or the roles, or truncates a table.
func isMetadataChange(statement string) bool {
	text := skipComments(statement)
	for _, keyword := range [...]string{"TRUNCATE", "CREATE", "ALTER", "DROP", "GRANT", "REVOKE"} {
		if hasKeyword(text, keyword) {
			return true
		}
	}
	return false
}

// enableValues works around gocql, which prepares a statement that starts with BEGIN only if its last word is "batch".
func enableValues(statement string) string {
	text := skipComments(statement)
	if hasKeyword(text, "BEGIN") && hasKeyword(skipComments(text[len("BEGIN"):]), "TRANSACTION") {
		return text + "\n-- batch"
	}
	return statement
}

func hasKeyword(text, keyword string) bool {
	return len(text) >= len(keyword) && strings.EqualFold(text[:len(keyword)], keyword)
}

// skipComments returns text without its leading whitespace and comments.
func skipComments(text string) string {
	for {
		text = strings.TrimLeft(text, " \t\r\n\f\uFEFF")
		switch {
		case strings.HasPrefix(text, "/*"):
			_, text, _ = strings.Cut(text[len("/*"):], "*/")
		case strings.HasPrefix(text, "--"), strings.HasPrefix(text, "//"):
			text = strings.TrimLeftFunc(text, func(character rune) bool { return character != '\r' && character != '\n' })
		default:
			return text
		}
	}
}
