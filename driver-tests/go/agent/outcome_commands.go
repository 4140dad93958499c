package main

// The commands for resends/outcomes.py, which describes them. They arrive one at a time.

import (
	"context"
	"encoding/binary"
	"errors"
	"strconv"
	"strings"

	"github.com/gocql/gocql"
	rondo "rondo.io/plugin"
)

type execution struct {
	buffer  []byte
	values  []string
	unknown *rondo.UnknownOutcomeError
}

type outcomeCommands struct {
	session         *rondo.Session
	speculation     gocql.SpeculativeExecutionPolicy
	executionsByKey map[string]*execution
	// queriesByText and batch are reused, as gocql allows.
	queriesByText map[string]*rondo.Query
	batch         *gocql.Batch
}

func createOutcomeCommands(session *rondo.Session, speculation gocql.SpeculativeExecutionPolicy) *outcomeCommands {
	return &outcomeCommands{
		session, speculation, map[string]*execution{}, map[string]*rondo.Query{}, session.NewBatch(gocql.LoggedBatch),
	}
}

func (commands *outcomeCommands) runCommand(line string) (string, error) {
	fields := strings.SplitN(line, " ", 5)
	command, key := fields[0], fields[3]
	current := commands.executionsByKey[key]
	switch {
	case command == "overwrite":
		current.buffer[3]++
		return "ok", nil
	case command == "inspect" && current.unknown != nil:
		status, err := current.unknown.GetStatus(context.Background())
		return string(status), err
	case command == "inspect":
		return strconv.Itoa(len(current.values)), nil
	}
	keyNumber, _ := strconv.Atoi(key)
	current = &execution{buffer: binary.BigEndian.AppendUint32(nil, uint32(keyNumber))}
	commands.executionsByKey[key] = current
	err := commands.executeStatements(strings.Split(fields[4], ";"), fields[1] == "prepared", fields[2] == "1", current)
	if errors.As(err, &current.unknown) {
		return "unknown", nil
	}
	if command == "read" {
		return strings.Join(current.values, ","), err
	}
	return "ok", err
}

func (commands *outcomeCommands) executeStatements(texts []string, hasValues, isIdempotent bool, current *execution) error {
	text := texts[len(texts)-1]
	bind := func(*gocql.QueryInfo) ([]any, error) { return []any{current.buffer}, nil }
	if len(texts) > 1 {
		batch := commands.batch
		batch.Entries = nil
		batch.Query(texts[0])
		if hasValues {
			batch.Query(text, &current.buffer)
		} else {
			batch.Bind(text, bind)
		}
		return commands.session.ExecuteBatch(batch)
	}
	var value int32
	if !hasValues {
		err := commands.session.Bind(text, bind).Scan(&value)
		current.values = []string{strconv.Itoa(int(value))}
		return err
	}
	if commands.queriesByText[text] == nil {
		commands.queriesByText[text] = commands.session.Query(text).SetSpeculativeExecutionPolicy(commands.speculation).PageSize(2)
	}
	rows := commands.queriesByText[text].Bind(current.buffer).Idempotent(isIdempotent).Iter()
	for rows.Scan(&value) {
		current.values = append(current.values, strconv.Itoa(int(value)))
	}
	return rows.Close()
}
