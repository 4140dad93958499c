grammar Cql;

options { caseInsensitive = true; }

@parser::members {
int markerCount;
}

root : statement ';'* EOF ;

statement
    : select | modification | batch | transaction | use | truncate | describe
    | schemaStatement | roleStatement | unsupported
    ;

// Only the shell starts at these two rules.
copy : COPY name ('(' identifiers ')')? (FROM | TO) STRING (WITH properties)? ';'* EOF ;

use : USE identifier ;
truncate : TRUNCATE tableWord? name ;

describe
    : (DESCRIBE | DESC)
      ( list=(CLUSTER | KEYSPACES | TABLES | TYPES | FUNCTIONS | AGGREGATES)
      | FULL? SCHEMA
      | ONLY? KEYSPACE identifier?
      | (tableWord | TYPE | INDEX)? name
      ) (WITH INTERNALS)?
    ;

// The rest of the statement is skipped, so that the error can name the feature.
unsupported
    : (CREATE (OR REPLACE)? | ALTER | DROP | DESCRIBE | DESC)
      (MATERIALIZED VIEW | FUNCTION | AGGREGATE | TRIGGER) remainder
    ;

remainder : ~';'* ;

// Reads and writes

select
    : SELECT JSON? DISTINCT? ('*' | selectors) FROM name (WHERE relations)?
      (GROUP BY identifiers)? (ORDER BY orderings)?
      (PER PARTITION LIMIT perPartitionLimit=atom)? (LIMIT limit=atom)? (ALLOW FILTERING)?
    ;
selectors : selector (',' selector)* ;
selector : expression (AS identifier)? ;
orderings : ordering (',' ordering)* ;
ordering : identifier (ASC | DESC | ANN OF atom)? ;

modification : (insert | update | delete) (RETURNING ('*' | selectors))? ;
insert
    : INSERT INTO name ('(' identifiers ')' VALUES '(' expressions ')' | JSON atom (DEFAULT (NULL | UNSET))?)
      (IF NOT EXISTS)? using?
    ;
update : UPDATE name using? SET assignment (',' assignment)* WHERE relations condition? ;
delete : DELETE expressions? FROM name using? WHERE relations condition? ;
assignment : path operator=('=' | '+=' | '-=') expression ;
condition : IF (EXISTS | disjunction) ;
using : USING usingOption (AND usingOption)* ;
usingOption : option=(TTL | TIMESTAMP | REQUEST_ID) expression ;

batch : BEGIN (UNLOGGED | COUNTER)? BATCH using? (modification ';'?)* APPLY BATCH ;

transaction
    : BEGIN TRANSACTION using? let* output*
      (IF branch (ELSE IF branch)* (ELSE writes)? END IF ';'? | writes)
      COMMIT TRANSACTION
    ;
output : (select | SELECT selectors) ';' ;

branch : disjunction THEN writes ;

writes : (modification ';')* ;

let : LET identifier '=' '(' select ')' ';' ;

relations : relation (AND relation)* ;

disjunction : conjunction (OR conjunction)* ;

conjunction : negation (AND negation)* ;

negation : NOT? ('(' disjunction ')' | relation) ;
relation
    : expression
      ( operator=('=' | '!=' | '<' | '<=' | '>' | '>=' | LIKE) expression
      | operator=IN ('(' expressions? ')' | marker)
      | operator=CONTAINS KEY? expression
      | operator=BETWEEN expression AND expression
      | operator=IS NOT? NULL
      )
    ;

// Expressions. Only brackets recurse, so a limit on their depth bounds the parser's stack.

expressions : expression (',' expression)* ;
expression : product (operators+=('+' | '-') product)* ;
product : factor (operators+=('*' | '/' | '%') factor)* ;

// "(int) -1" is a type hint and "(stock) - 1" is a subtraction.
factor : ('(' outerTypes+=type ')')* ('(' nativeType ')' signed | '(' innerType=type ')' path) | signed ;
signed : minus='-'? path ;
path : atom step* ;
// Alternatives that both start with an expression would need a lookahead across all of it, at each level of nesting.
step : '.' identifier | '[' (from=expression (dots='..' to=expression?)? | dots='..' to=expression?) ']' ;

atom
    : value=(STRING | INTEGER | FLOAT | NAN | INFINITY | BOOLEAN | UUID | BLOB | DURATION | NULL)  # literalAtom
    | marker                                                                                     # markerAtom
    | CAST '(' expression AS type ')'                                                            # castAtom
    | (name | TOKEN) '(' (star='*' | expressions)? ')'                                           # callAtom
    | identifier                                                                                 # identifierAtom
    | '[' expressions? ']'                                                                       # listAtom
    | '{' (element (',' element)*)? '}'                                                          # bracesAtom
    | '(' expressions ')'                                                                        # tupleAtom
    ;
element : key=expression (':' value=expression)? ;
marker locals [int index] @init { $index = markerCount++; } : '?' | ':' identifier ;

// Schema

schemaStatement
    : CREATE keyspaceWord ifNotExists? identifier WITH properties                      # createKeyspace
    | ALTER keyspaceWord ifExists? identifier WITH properties                          # alterKeyspace
    | DROP keyspaceWord ifExists? identifier                                           # dropKeyspace
    | CREATE tableWord ifNotExists? name '(' tableElement (',' tableElement?)* ')'
      (WITH tableOption (AND tableOption)*)?                                           # createTable
    | ALTER (tableWord | TYPE) ifExists? name alteration                               # alterObject
    | DROP (tableWord | TYPE) ifExists? name                                           # dropObject
    | CREATE TYPE ifNotExists? name '(' definition (',' definition?)* ')'              # createType
    | CREATE (CUSTOM | UNIQUE)? INDEX ifNotExists? identifier? ON name
      '(' (indexTarget (',' indexTarget)*)? ')' (USING STRING)? (WITH properties)?     # createIndex
    | DROP INDEX ifExists? name                                                        # dropIndex
    ;
indexTarget : column=identifier | (FULL | part=identifier) '(' column=identifier ')' ;
keyspaceWord : KEYSPACE | SCHEMA ;
tableWord : TABLE | COLUMNFAMILY ;
ifExists : IF EXISTS ;
ifNotExists : IF NOT EXISTS ;

definition : identifier type STATIC? (NOT NULL)? (CHECK checkRules)? ;

// OR and the operators after '>=' are parsed so that the error can name them.
checkRules : checkRule ((AND | OR) checkRule)* ;

checkRule
    : '(' checkRules ')'
    | (column=identifier IS)? NOT NULL
    | column=identifier checkComparison
    | function=identifier ('(' column=identifier? ')' checkComparison?)?
    ;

checkComparison
    : operator=('=' | '!=' | '<' | '<=' | '>' | '>=' | IN | LIKE | CONTAINS | '+' | '-' | '*' | '/' | '%')
      expression (('=' | '!=' | '<' | '<=' | '>' | '>=') expression)?
    | operator=BETWEEN expression AND expression
    ;
tableElement
    : definition (PRIMARY KEY)?
    | tableCheck
    | PRIMARY KEY '(' (identifier | '(' partitionKey=identifiers ')') (',' clusteringKey=identifiers)? ')'
    ;
tableCheck : CHECK '(' checkRules ')' ;

tableOption : CLUSTERING ORDER BY '(' orderings ')' | COMPACT STORAGE | property ;
properties : property (AND property)* ;
property : (identifier | NULL) '=' expression ;

alteration
    : ADD ifNotExists? (definition (',' definition)* | '(' definition (',' definition)* ')')  # addAlteration
    | DROP ifExists? (identifiers | '(' identifiers ')')                                      # dropAlteration
    | RENAME ifExists? identifier TO identifier (AND identifier TO identifier)*               # renameAlteration
    | WITH properties                                                                         # optionsAlteration
    | ALTER identifier TYPE type                                                              # typeAlteration
    | ALTER ifExists? identifier (CHECK checkRules | DROP CHECK)                              # checkAlteration
    | ADD tableCheck                                                                          # tableCheckAlteration
    ;

type : (name | SET) ('<' type (',' (type | INTEGER))* '>')? ;
nativeType : NUMERIC_TYPE | COUNTER | TIMESTAMP ;

// Roles

roleStatement
    : CREATE (ROLE | USER) ifNotExists? role roleOptions                               # createRole
    | ALTER (ROLE | USER) ifExists? role roleOptions                                   # alterRole
    | DROP (ROLE | USER) ifExists? role                                                # dropRole
    | (GRANT permissions ON resource TO | REVOKE permissions ON resource FROM) role    # changePermissions
    | (GRANT role TO | REVOKE role FROM) role                                          # changeMembership
    | LIST (ROLES | USERS) (OF role)?                                                  # listRoles
    | LIST permissions (ON resource)? (OF role)?                                       # listPermissions
    ;
role : identifier | STRING ;
roleOptions : (WITH (PASSWORD STRING | properties))? (SUPERUSER | NOSUPERUSER)? ;
permissions : (ALL | kinds+=permission (',' kinds+=permission)*) (PERMISSION | PERMISSIONS)? ;
permission : CREATE | ALTER | DROP | SELECT | MODIFY | AUTHORIZE ;
resource : ALL KEYSPACES | KEYSPACE identifier | tableWord? name ;

// Names

name : (keyspace=identifier '.')? object=identifier ;
identifiers : identifier (',' identifier)* ;
identifier
    : IDENTIFIER | QUOTED_IDENTIFIER | NUMERIC_TYPE | COPY
    | AGGREGATE | AGGREGATES | ALL | ANN | AS | BETWEEN | CAST | CHECK | CLUSTER | CLUSTERING | COMMIT | COMPACT | CONTAINS
    | COUNTER | CUSTOM | DEFAULT | DISTINCT | ELSE | END | EXISTS | FILTERING | FUNCTION | FUNCTIONS | GROUP | INTERNALS
    | JSON | KEY | KEYSPACES | LET | LIKE | LIST | NOSUPERUSER | ONLY | PARTITION | PASSWORD | PER | PERMISSION
    | PERMISSIONS | REPLACE | REQUEST_ID | RETURNING | ROLE | ROLES | STATIC | STORAGE | SUPERUSER | TABLES | THEN | TIMESTAMP
    | TRANSACTION | TRIGGER | TTL | TYPE | TYPES | UNIQUE | UNSET | USER | USERS | VALUES
    ;

// Tokens

ADD : 'add' ;
AGGREGATE : 'aggregate' ;
AGGREGATES : 'aggregates' ;
ALL : 'all' ;
ALLOW : 'allow' ;
ALTER : 'alter' ;
AND : 'and' ;
ANN : 'ann' ;
APPLY : 'apply' ;
AS : 'as' ;
ASC : 'asc' ;
AUTHORIZE : 'authorize' ;
BATCH : 'batch' ;
BEGIN : 'begin' ;
BETWEEN : 'between' ;
BY : 'by' ;
CAST : 'cast' ;
CHECK : 'check' ;
CLUSTER : 'cluster' ;
CLUSTERING : 'clustering' ;
COLUMNFAMILY : 'columnfamily' ;
COMMIT : 'commit' ;
COMPACT : 'compact' ;
CONTAINS : 'contains' ;
COPY : 'copy' ;
COUNTER : 'counter' ;
CREATE : 'create' ;
CUSTOM : 'custom' ;
DEFAULT : 'default' ;
DELETE : 'delete' ;
DESC : 'desc' ;
DESCRIBE : 'describe' ;
DISTINCT : 'distinct' ;
DROP : 'drop' ;
ELSE : 'else' ;
END : 'end' ;
EXISTS : 'exists' ;
FILTERING : 'filtering' ;
FROM : 'from' ;
FULL : 'full' ;
FUNCTION : 'function' ;
FUNCTIONS : 'functions' ;
GRANT : 'grant' ;
GROUP : 'group' ;
IF : 'if' ;
IN : 'in' ;
INDEX : 'index' ;
INFINITY : 'infinity' ;
INSERT : 'insert' ;
INTERNALS : 'internals' ;
INTO : 'into' ;
IS : 'is' ;
JSON : 'json' ;
KEY : 'key' ;
KEYSPACE : 'keyspace' ;
KEYSPACES : 'keyspaces' ;
LET : 'let' ;
LIKE : 'like' ;
LIMIT : 'limit' ;
LIST : 'list' ;
MATERIALIZED : 'materialized' ;
MODIFY : 'modify' ;
NAN : 'nan' ;
NORECURSIVE : 'norecursive' ;
NOSUPERUSER : 'nosuperuser' ;
NOT : 'not' ;
NULL : 'null' ;
OF : 'of' ;
ON : 'on' ;
ONLY : 'only' ;
OR : 'or' ;
ORDER : 'order' ;
PARTITION : 'partition' ;
PASSWORD : 'password' ;
PER : 'per' ;
PERMISSION : 'permission' ;
PERMISSIONS : 'permissions' ;
PRIMARY : 'primary' ;
RENAME : 'rename' ;
REPLACE : 'replace' ;
REQUEST_ID : 'request_id' ;
RETURNING : 'returning' ;
REVOKE : 'revoke' ;
ROLE : 'role' ;
ROLES : 'roles' ;
SCHEMA : 'schema' ;
SELECT : 'select' ;
SET : 'set' ;
STATIC : 'static' ;
STORAGE : 'storage' ;
SUPERUSER : 'superuser' ;
TABLE : 'table' ;
TABLES : 'tables' | 'columnfamilies' ;
THEN : 'then' ;
TIMESTAMP : 'timestamp' ;
TO : 'to' ;
TOKEN : 'token' ;
TRANSACTION : 'transaction' ;
TRIGGER : 'trigger' ;
TRUNCATE : 'truncate' ;
TTL : 'ttl' ;
TYPE : 'type' ;
TYPES : 'types' ;
UNIQUE : 'unique' ;
UNLOGGED : 'unlogged' ;
UNSET : 'unset' ;
UPDATE : 'update' ;
USE : 'use' ;
USER : 'user' ;
USERS : 'users' ;
USING : 'using' ;
VALUES : 'values' ;
VIEW : 'view' ;
WHERE : 'where' ;
WITH : 'with' ;

NUMERIC_TYPE
    : 'tinyint' | 'smallint' | 'int' | 'bigint' | 'varint' | 'float' | 'double' | 'decimal' | 'duration'
    ;

OPEN : '(' ;
CLOSE : ')' ;
OPEN_BRACKET : '[' ;
CLOSE_BRACKET : ']' ;
OPEN_BRACE : '{' ;
CLOSE_BRACE : '}' ;
EQUAL : '=' ;
NOT_EQUAL : '!=' ;
LESS : '<' ;
LESS_OR_EQUAL : '<=' ;
GREATER : '>' ;
GREATER_OR_EQUAL : '>=' ;
SEMICOLON : ';' ;
COMMA : ',' ;
COLON : ':' ;
MINUS : '-' ;
QUESTION_MARK : '?' ;

BOOLEAN : 'true' | 'false' ;
STRING : '\'' (~'\'' | '\'\'')* '\'' | '$$' .*? '$$' ;
QUOTED_IDENTIFIER : '"' (~'"' | '""')+ '"' ;
UUID : HEX4 HEX4 '-' HEX4 '-' HEX4 '-' HEX4 '-' HEX4 HEX4 HEX4 ;
BLOB : '0x' HEX* ;
INTEGER : DIGITS ;

// The predicate keeps the first dot of "[1..3]" out of the number.
FLOAT : DIGITS ('.' DIGITS)? EXPONENT | DIGITS '.' DIGITS | DIGITS '.' {_input.LA(1) != '.'}? EXPONENT? ;
DURATION : (DIGITS ('y' | 'mo' | 'w' | 'd' | 'h' | 'm' | 's' | 'ms' | 'us' | '\u00B5s' | 'ns'))+ | ISO_DURATION ;
IDENTIFIER : [a-z] [a-z0-9_]* ;

WHITESPACE : [ \t\r\n\f\uFEFF]+ -> skip ;
COMMENT : (('--' | '//') ~[\r\n]* | '/*' .*? '*/') -> skip ;

// Any other character reaches the parser, which reports it with its position.
UNEXPECTED : . ;

fragment ISO_DURATION options { caseInsensitive = false; }
    : 'P' (DIGITS [YMWD])+ ('T' (DIGITS [HMS])+)?
    | 'PT' (DIGITS [HMS])+
    | 'P' DIGITS '-' DIGITS '-' DIGITS 'T' DIGITS ':' DIGITS ':' DIGITS
    ;
fragment DIGITS : [0-9]+ ;
fragment EXPONENT : 'e' [+-]? DIGITS ;
fragment HEX : [0-9a-f] ;
fragment HEX4 : HEX HEX HEX HEX ;
