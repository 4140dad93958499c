package io.rondo.cli.api;
