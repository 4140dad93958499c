package io.rondo.simulator.application;

/** The choices of a {@link FeatureWorkload}. */
public enum Feature {
    NONE,
    INDEXES,
    MIGRATION
}
