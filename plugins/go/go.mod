module rondo.io/plugin

go 1.19

require github.com/gocql/gocql v1.3.2
