package io.rondo.cql.syntax;

import static io.rondo.cql.syntax.Identifiers.readIdentifier;
import static io.rondo.cql.syntax.Identifiers.readIdentifiers;
import static io.rondo.cql.syntax.Identifiers.readName;

import io.rondo.cql.CqlException;
import io.rondo.cql.syntax.SchemaStatement.Alteration;
import io.rondo.cql.syntax.SchemaStatement.Definition;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;

/** Builds CREATE, ALTER and DROP of keyspaces, tables, types and indexes from the parse tree. */
final class SchemaStatementBuilder {
    private SchemaStatementBuilder() {}

    static SchemaStatement build(CqlParser.SchemaStatementContext context) {
        return switch (context) {
            case CqlParser.CreateKeyspaceContext create ->
                new SchemaStatement.CreateKeyspace(
                        readIdentifier(create.identifier()),
                        create.ifNotExists() != null,
                        buildOptions(create.properties().property()));
            case CqlParser.AlterKeyspaceContext alter ->
                new SchemaStatement.AlterKeyspace(
                        readIdentifier(alter.identifier()),
                        alter.ifExists() != null,
                        buildOptions(alter.properties().property()));
            case CqlParser.DropKeyspaceContext drop ->
                new SchemaStatement.DropKeyspace(readIdentifier(drop.identifier()), drop.ifExists() != null);
            case CqlParser.CreateTableContext create -> buildCreateTable(create);
            case CqlParser.CreateTypeContext create ->
                new SchemaStatement.CreateType(
                        readName(create.name()), create.ifNotExists() != null, buildDefinitions(create.definition()));
            case CqlParser.AlterObjectContext alter ->
                alter.TYPE() == null
                        ? new SchemaStatement.AlterTable(
                                readName(alter.name()), alter.ifExists() != null, buildAlteration(alter.alteration()))
                        : new SchemaStatement.AlterType(
                                readName(alter.name()), alter.ifExists() != null, buildAlteration(alter.alteration()));
            case CqlParser.DropObjectContext drop ->
                drop.TYPE() == null
                        ? new SchemaStatement.DropTable(readName(drop.name()), drop.ifExists() != null)
                        : new SchemaStatement.DropType(readName(drop.name()), drop.ifExists() != null);
            case CqlParser.CreateIndexContext create -> buildCreateIndex(create);
            case CqlParser.DropIndexContext drop ->
                new SchemaStatement.DropIndex(readName(drop.name()), drop.ifExists() != null);
            default -> throw new IllegalArgumentException("Not a schema statement: " + context.getClass());
        };
    }

    static Map<String, Expression> buildOptions(List<CqlParser.PropertyContext> properties) {
        Map<String, Expression> options = new LinkedHashMap<>();
        for (CqlParser.PropertyContext property : properties) {
            String name = property.identifier() == null ? "null" : readIdentifier(property.identifier());
            if (options.put(name, ExpressionBuilder.build(property.expression())) != null) {
                throw StatementParser.createError(property.start, "property '" + name + "' is given twice");
            }
        }
        return options;
    }

    private static SchemaStatement buildCreateTable(CqlParser.CreateTableContext context) {
        QualifiedName table = readName(context.name());
        if (context.tableElement().stream().anyMatch(element -> element.tableCheck() != null)) {
            throw CheckRuleBuilder.createTableCheckError();
        }
        List<CqlParser.TableElementContext> keys = context.tableElement().stream()
                .filter(element -> element.PRIMARY() != null)
                .toList();
        if (keys.size() != 1) {
            throw CqlException.invalid("Table " + table + " must have exactly one PRIMARY KEY, but has " + keys.size());
        }
        CqlParser.TableElementContext key = keys.getFirst();
        List<String> partitionKey = key.partitionKey != null
                ? readIdentifiers(key.partitionKey)
                : List.of(readIdentifier(
                        key.definition() == null
                                ? key.identifier()
                                : key.definition().identifier()));

        List<DataStatement.Ordering> clusteringOrder = new ArrayList<>();
        List<CqlParser.PropertyContext> properties = new ArrayList<>();
        for (CqlParser.TableOptionContext option : context.tableOption()) {
            if (option.COMPACT() != null) {
                throw CqlException.unsupported("COMPACT STORAGE");
            }
            clusteringOrder.addAll(StatementBuilder.buildOrderings(option.orderings()));
            if (option.property() != null) {
                properties.add(option.property());
            }
        }
        List<Definition> columns = buildDefinitions(context.tableElement().stream()
                .map(CqlParser.TableElementContext::definition)
                .filter(Objects::nonNull)
                .toList());
        return new SchemaStatement.CreateTable(
                table,
                context.ifNotExists() != null,
                columns,
                partitionKey,
                readIdentifiers(key.clusteringKey),
                clusteringOrder,
                buildOptions(properties));
    }

    private static SchemaStatement buildCreateIndex(CqlParser.CreateIndexContext context) {
        if (context.indexTarget().size() != 1) {
            throw CqlException.unsupported(
                    "an index on " + context.indexTarget().size() + " columns");
        }
        CqlParser.IndexTargetContext target = context.indexTarget(0);
        if (target.part != null) {
            throw CqlException.unsupported(
                    "an index on the " + readIdentifier(target.part).toUpperCase(Locale.ROOT) + " of a collection");
        }
        if (context.properties() != null) {
            throw CqlException.unsupported("the options of an index");
        }
        if (context.CUSTOM() != null && context.STRING() == null) {
            throw CqlException.invalid("A CUSTOM index needs USING and its class");
        }
        return new SchemaStatement.CreateIndex(
                context.identifier() == null ? null : readIdentifier(context.identifier()),
                context.ifNotExists() != null,
                context.UNIQUE() != null,
                readName(context.name()),
                readIdentifier(target.column),
                target.FULL() != null,
                context.STRING() == null
                        ? null
                        : Identifiers.readString(context.STRING().getSymbol()));
    }

    private static List<Definition> buildDefinitions(List<CqlParser.DefinitionContext> definitions) {
        return definitions.stream()
                .map(definition -> new Definition(
                        readIdentifier(definition.identifier()),
                        ExpressionBuilder.buildType(definition.type()),
                        definition.STATIC() != null,
                        CheckRuleBuilder.buildRules(
                                readIdentifier(definition.identifier()),
                                definition.NULL() != null,
                                definition.checkRules())))
                .toList();
    }

    private static Alteration buildAlteration(CqlParser.AlterationContext context) {
        return switch (context) {
            case CqlParser.AddAlterationContext add ->
                new Alteration.Add(buildDefinitions(add.definition()), add.ifNotExists() != null);
            case CqlParser.DropAlterationContext drop ->
                new Alteration.Drop(readIdentifiers(drop.identifiers()), drop.ifExists() != null);
            case CqlParser.RenameAlterationContext rename -> buildRename(rename);
            case CqlParser.OptionsAlterationContext options ->
                new Alteration.SetOptions(buildOptions(options.properties().property()));
            case CqlParser.CheckAlterationContext check -> {
                String column = readIdentifier(check.identifier());
                yield new Alteration.SetCheck(
                        column,
                        CheckRuleBuilder.buildRules(column, false, check.checkRules()),
                        check.ifExists() != null);
            }
            case CqlParser.TableCheckAlterationContext _ -> throw CheckRuleBuilder.createTableCheckError();
            default -> throw CqlException.unsupported("changing the type of a column or field");
        };
    }

    private static Alteration buildRename(CqlParser.RenameAlterationContext context) {
        List<String> names =
                context.identifier().stream().map(Identifiers::readIdentifier).toList();
        Map<String, String> newNames = new LinkedHashMap<>();
        for (int index = 0; index < names.size(); index += 2) {
            if (newNames.put(names.get(index), names.get(index + 1)) != null) {
                throw CqlException.invalid(names.get(index) + " is renamed twice");
            }
        }
        return new Alteration.Rename(newNames, context.ifExists() != null);
    }
}
