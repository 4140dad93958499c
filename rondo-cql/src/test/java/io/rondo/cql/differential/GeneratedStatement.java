package io.rondo.cql.differential;

import java.util.List;
import java.util.regex.Pattern;

/**
 * A statement in which each value is enclosed in {@code «»}, so that it can be sent as a literal or bound to a marker.
 */
record GeneratedStatement(String template) {
    private static final Pattern VALUE = Pattern.compile("«(.*?)»");
    private static final String LIST_SEPARATOR = "¦";

    static String markValue(String literal) {
        return "«" + literal + "»";
    }

    /** Turns marked values into the single value of {@code IN ?}. */
    static String markList(List<String> markedValues) {
        return markValue(
                "(" + VALUE.matcher(String.join(LIST_SEPARATOR, markedValues)).replaceAll("$1") + ")");
    }

    static List<String> splitList(String literal) {
        return literal.equals("()")
                ? List.of()
                : List.of(literal.substring(1, literal.length() - 1).split(LIST_SEPARATOR, -1));
    }

    String withLiterals() {
        return VALUE.matcher(template).replaceAll("$1").replace(LIST_SEPARATOR, ", ");
    }

    String withMarkers() {
        return VALUE.matcher(template).replaceAll("?");
    }

    List<String> getLiterals() {
        return VALUE.matcher(template).results().map(match -> match.group(1)).toList();
    }

    boolean isSelect() {
        return template.startsWith("SELECT");
    }

    boolean isConditional() {
        return template.contains(" IF ");
    }
}
