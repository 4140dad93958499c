package drivertests

// These tests use the installed plug-in, through the proxy of resends/fault_proxy.py.

import (
	"context"
	"encoding/binary"
	"errors"
	"math"
	"os"
	"reflect"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/gocql/gocql"
	rondo "rondo.io/plugin"
)

const credit = "UPDATE wallets SET coins = coins + 1 WHERE player = ?"

type fixture struct {
	*testing.T
	direct  *gocql.Session
	session *rondo.Session
}

func createFixture(t *testing.T) fixture {
	direct := openSession(t)
	cluster := gocql.NewCluster(strings.Split(os.Getenv("RONDO_HOSTS"), ",")...)
	cluster.Port, _ = strconv.Atoi(os.Getenv("RONDO_PROXY_PORT"))
	cluster.Keyspace, cluster.ProtoVersion, cluster.Timeout, cluster.ConnectTimeout = "go_test", 4, time.Minute, time.Minute
	session, err := rondo.CreateSession(cluster)
	f := fixture{t, direct, session}
	f.assertNoError(err)
	t.Cleanup(session.Close)
	f.assertNoError(session.Query("CREATE TABLE wallets (player text PRIMARY KEY, coins int)").Exec())
	return f
}

func (f fixture) assertNoError(err error) {
	f.Helper()
	if err != nil {
		f.Fatal(err)
	}
}

func (f fixture) assertEqual(actual, expected any) {
	f.Helper()
	if !reflect.DeepEqual(actual, expected) {
		f.Fatalf("expected %v, got %v", expected, actual)
	}
}

func (f fixture) assertErrorCode(err error, expectedCode int) {
	f.Helper()
	if response, isResponse := err.(gocql.RequestError); !isResponse || response.Code() != expectedCode {
		f.Fatalf("expected error code %#x, got %v", expectedCode, err)
	}
}

func (f fixture) assertUnknownOutcome(err error, expectedStatus rondo.TransactionStatus) *rondo.UnknownOutcomeError {
	f.Helper()
	var unknown *rondo.UnknownOutcomeError
	if !errors.As(err, &unknown) {
		f.Fatalf("expected an unknown outcome, got %v", err)
	}
	status, err := unknown.GetStatus(context.Background())
	f.assertNoError(err)
	f.assertEqual(status, expectedStatus)
	return unknown
}

func (f fixture) createWallet(fault string, coins int) string {
	player := "fault:" + fault + ":" + gocql.TimeUUID().String()
	executeStatement(f.T, f.direct, "INSERT INTO go_test.wallets (player, coins) VALUES (?, ?)", player, coins)
	return player
}

func (f fixture) readCoins(player string) (coins int) {
	f.assertNoError(f.direct.Query("SELECT coins FROM go_test.wallets WHERE player = ?", player).Scan(&coins))
	return coins
}

func TestEachFormOfAWriteAppliesOnceAfterATimeout(t *testing.T) {
	f := createFixture(t)
	player := f.createWallet("late", 0)
	batch := f.session.NewBatch(gocql.LoggedBatch)
	batch.Query(credit, player)
	text := strings.Replace(strings.ToLower(credit), "?", "'"+player+"'", 1)
	for index, write := range []func() error{
		f.session.Query(credit, player).WithContext(context.Background()).Consistency(gocql.One).Exec,
		f.session.Query(credit).Bind(player).Exec,
		f.session.Bind(credit, func(*gocql.QueryInfo) ([]any, error) { return []any{player}, nil }).Exec,
		f.session.Query("\uFEFF /* a\n * b */ -- c\r\n// d\n\t" + text).Exec,
		f.session.Query("BEGIN TRANSACTION "+credit+"; COMMIT TRANSACTION;", player).Exec,
		func() error { return f.session.Query(credit, player).Iter().Close() },
		func() error { return f.session.ExecuteBatch(batch) },
		func() error { return f.session.ExecuteBatch(batch) },
	} {
		f.assertNoError(write())
		f.assertEqual(f.readCoins(player), index+1)
	}
}

func TestSharedQueryGetsAnIDForEachExecution(t *testing.T) {
	f := createFixture(t)
	player := f.createWallet("late", 0)
	query := f.session.Query(credit, player)
	var writers sync.WaitGroup
	for index := 0; index < 50; index++ {
		writers.Add(1)
		go func() {
			defer writers.Done()
			if err := query.Exec(); err != nil {
				t.Error(err)
			}
		}()
	}
	writers.Wait()
	f.assertEqual(f.readCoins(player), 50)
}

func TestResendReturnsTheFirstResult(t *testing.T) {
	f := createFixture(t)
	const debit = "UPDATE wallets SET coins -= 7 WHERE player = ?"
	const transaction = "BEGIN TRANSACTION LET w = (SELECT coins FROM wallets WHERE player = ?); SELECT w.coins; " +
		"IF w.coins >= 7 THEN " + debit + "; END IF COMMIT TRANSACTION"
	for _, execute := range []func(player string, coins *int) (bool, error){
		func(player string, coins *int) (bool, error) {
			return f.session.Query(debit+" IF coins >= 7", player).ScanCAS(coins)
		},
		func(player string, coins *int) (bool, error) {
			return f.session.Query(transaction, player, player).ScanCAS(coins)
		},
		func(player string, coins *int) (bool, error) {
			batch := f.session.NewBatch(gocql.LoggedBatch)
			batch.Query(debit+" IF coins >= 7", player)
			isApplied, _, err := f.session.ExecuteBatchCAS(batch, new(string), coins)
			return isApplied, err
		},
	} {
		player, coins := f.createWallet("late", 10), 0
		for _, expected := range []bool{true, false} {
			isApplied, err := execute(player, &coins)
			f.assertNoError(err)
			f.assertEqual(isApplied, expected)
		}
		f.assertEqual(coins, 3)
	}
}

func TestCountersGeneratedKeysPagingAndSchemaStatements(t *testing.T) {
	f := createFixture(t)
	const insert = "INSERT INTO events (id, note) VALUES (now(), 'fault:late:')"
	for _, statement := range []string{
		"CREATE TABLE visits (page text PRIMARY KEY, total counter)",
		"UPDATE visits SET total = total + 1 WHERE page = 'fault:late:'",
		"CREATE TABLE events (id timeuuid PRIMARY KEY, note text)",
		insert, "TRUNCATE events", insert, insert, insert,
	} {
		f.assertNoError(f.session.Query(statement).Exec())
	}
	var total int
	f.assertNoError(f.session.Query("SELECT total FROM visits").Scan(&total))
	f.assertEqual(total, 1)
	rows, err := f.session.Query("SELECT id FROM events").PageSize(2).Iter().SliceMap()
	f.assertNoError(err)
	f.assertEqual(len(rows), 3)
}

func TestMetadataChangeIsNotSpeculative(t *testing.T) {
	f := createFixture(t)
	policy := &gocql.SimpleSpeculativeExecution{NumAttempts: 2, TimeoutDelay: time.Microsecond}
	for _, statement := range []string{"CREATE TABLE drafts (id int PRIMARY KEY)", "/* SELECT */ truncate drafts"} {
		query := f.session.Query(statement).Idempotent(true).SetSpeculativeExecutionPolicy(policy)
		f.assertNoError(query.Exec())
		// An abandoned execution is counted when it ends.
		time.Sleep(100 * time.Millisecond)
		f.assertEqual(query.Attempts(), 1)
	}
}

func TestApplicationKeepsItsRequestIDAndPayload(t *testing.T) {
	f := createFixture(t)
	player, clauseID := f.createWallet("", 0), gocql.TimeUUID()
	payload := map[string][]byte{"request-id": gocql.TimeUUID().Bytes()}
	for index := 0; index < 2; index++ {
		f.assertNoError(f.session.Query(strings.Replace(credit, "SET", "USING REQUEST_ID ? SET", 1), clauseID, player).Exec())
		f.assertNoError(f.session.Query(credit, player).CustomPayload(payload).Exec())
	}
	f.assertEqual(f.readCoins(player), 2)

	payload = map[string][]byte{"trace": {1}}
	f.assertNoError(f.session.Query(credit, f.createWallet("payload", 0)).CustomPayload(payload).Exec())
	f.assertEqual(len(payload), 1)
}

func TestUnknownOutcomeHasATransactionIDAndAStatus(t *testing.T) {
	f := createFixture(t)
	f.session.ResendTimeout = 50 * time.Millisecond
	for fault, expectedStatus := range map[string]rondo.TransactionStatus{"silent": rondo.Applied, "lost": rondo.Aborted} {
		player := f.createWallet(fault, 0)
		unknown := f.assertUnknownOutcome(f.session.Query(credit, player).Iter().Scanner().Err(), expectedStatus)
		status, err := f.session.GetStatus(context.Background(), unknown.TransactionID)
		f.assertNoError(err)
		f.assertEqual(status, expectedStatus)
		f.assertEqual(f.readCoins(player), map[string]int{"silent": 1}[fault])
	}

	query := f.session.Query(credit, f.createWallet("isolated", 0))
	err := query.Exec()
	query.Release()
	f.assertEqual(f.assertUnknownOutcome(err, rondo.Applied).TransactionID, "")

	query = f.session.Query(credit, f.createWallet("closed", 0)).RetryPolicy(&gocql.SimpleRetryPolicy{NumRetries: 1})
	f.assertUnknownOutcome(query.Exec(), rondo.Applied)
}

func TestRequestIDHasTheTimeOfTheCluster(t *testing.T) {
	f := createFixture(t)
	f.session.ResendTimeout = 0
	id := f.assertUnknownOutcome(f.session.Query(credit, f.createWallet("lost", 0)).Exec(), rondo.Aborted).RequestID
	idTime := time.UnixMilli(int64(binary.BigEndian.Uint64(id[:]) >> 16))
	f.assertEqual(time.Since(idTime).Round(time.Hour), time.Hour)
}

func TestContextEndsTheResends(t *testing.T) {
	f := createFixture(t)
	f.session.ResendTimeout = time.Hour
	player := f.createWallet("silent", 0)
	ctx, cancel := context.WithTimeout(context.Background(), 2*time.Second)
	defer cancel()
	err := f.session.Query(credit, player).WithContext(ctx).Exec()
	f.assertEqual(errors.Is(err, context.DeadlineExceeded), true)
	f.assertUnknownOutcome(err, rondo.Applied)
}

func TestDefiniteErrorsAndOtherStatementsAreLeftToTheDriver(t *testing.T) {
	f := createFixture(t)
	f.assertErrorCode(f.session.Query(credit, f.createWallet("refused", 0)).Exec(), gocql.ErrCodeOverloaded)
	f.assertErrorCode(f.session.Query(credit, f.createWallet("late", math.MaxInt32)).Exec(), gocql.ErrCodeInvalid)
	f.assertErrorCode(f.session.Query("DELETE FROM absent WHERE k = 1").Exec(), gocql.ErrCodeInvalid)
	for _, statement := range []string{"SELECT * FROM wallets", "/* UPDATE */ DROP TABLE IF EXISTS absent"} {
		f.assertErrorCode(f.session.Query(statement+" -- fault:late:go").Exec(), gocql.ErrCodeWriteTimeout)
	}
	f.assertEqual(f.session.Query(credit).Exec().Error(), "gocql: expected 1 values send got 0")
	f.assertEqual(reflect.TypeOf(f.session.Query(credit, 1.5).Exec()), reflect.TypeOf(gocql.MarshalError("")))
}

func TestErrNotFoundIsReturnedOnlyIfNothingHasChanged(t *testing.T) {
	f := createFixture(t)
	var coins int
	f.assertEqual(f.session.Query("DELETE FROM wallets WHERE player = 'absent' RETURNING coins").Scan(&coins), gocql.ErrNotFound)

	err := f.session.Query(credit, f.createWallet("", 0)).Scan(&coins)
	f.assertUnknownOutcome(err, rondo.Applied)
	f.assertEqual(errors.Is(err, gocql.ErrNotFound), true)
}

func TestBatchHasARoutingKeyForTheTokenAwarePolicy(t *testing.T) {
	f := createFixture(t)
	cluster := gocql.NewCluster(strings.Split(os.Getenv("RONDO_HOSTS"), ",")...)
	cluster.Keyspace, cluster.ProtoVersion, cluster.Timeout, cluster.ConnectTimeout = "go_test", 4, time.Minute, time.Minute
	cluster.PoolConfig.HostSelectionPolicy = gocql.TokenAwareHostPolicy(gocql.RoundRobinHostPolicy())
	session, err := rondo.CreateSession(cluster)
	f.assertNoError(err)
	defer session.Close()
	var encodingCount atomic.Int32
	batch := session.NewBatch(gocql.LoggedBatch)
	batch.Query(credit, countingValue{f.createWallet("", 0), &encodingCount})

	f.assertNoError(session.ExecuteBatch(batch))

	// The value is encoded for the routing key and for the frame.
	f.assertEqual(encodingCount.Load(), int32(2))
}

type countingValue struct {
	text          string
	encodingCount *atomic.Int32
}

func (value countingValue) MarshalCQL(gocql.TypeInfo) ([]byte, error) {
	value.encodingCount.Add(1)
	return []byte(value.text), nil
}

func TestNoMethodReturnsAQueryWithoutThePlugin(t *testing.T) {
	for _, wrapper := range []reflect.Type{reflect.TypeOf(&rondo.Query{}), reflect.TypeOf(&rondo.Session{})} {
		for index := 0; index < wrapper.NumMethod(); index++ {
			method := wrapper.Method(index)
			if method.Type.NumOut() > 0 && method.Type.Out(0) == reflect.TypeOf(&gocql.Query{}) {
				t.Errorf("%v.%s returns a *gocql.Query", wrapper, method.Name)
			}
		}
	}
}
