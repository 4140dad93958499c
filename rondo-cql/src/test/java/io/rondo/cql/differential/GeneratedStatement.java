package io.rondo.cql.differential;

import java.util.List;
import java.util.regex.Pattern;

/**
 * A statement in which each value is enclosed in {@code «»}, so that it can be sent as a literal or bound to a marker.
 */
record GeneratedStatement(String template) {
    private static final Pattern VALUE = Pattern.compile("«(.*?)»");

    static String markValue(String literal) {
        return "«" + literal + "»";
    }

    String withLiterals() {
        return VALUE.matcher(template).replaceAll("$1");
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
