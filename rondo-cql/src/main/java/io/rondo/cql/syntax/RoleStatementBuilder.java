package io.rondo.cql.syntax;

import static io.rondo.cql.syntax.Identifiers.readIdentifier;

import io.rondo.cql.CqlException;
import io.rondo.cql.syntax.Expression.Literal;
import io.rondo.cql.syntax.RoleStatement.Permission;
import io.rondo.cql.syntax.RoleStatement.Resource;
import java.util.EnumSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Builds statements about roles and permissions from the parse tree. */
final class RoleStatementBuilder {
    private RoleStatementBuilder() {}

    static RoleStatement build(CqlParser.RoleStatementContext context) {
        return switch (context) {
            case CqlParser.CreateRoleContext create ->
                new RoleStatement.CreateRole(
                        readRole(create.role()),
                        create.ifNotExists() != null,
                        buildOptions(create.roleOptions(), create.USER() != null));
            case CqlParser.AlterRoleContext alter ->
                new RoleStatement.AlterRole(
                        readRole(alter.role()), alter.ifExists() != null, buildOptions(alter.roleOptions(), false));
            case CqlParser.DropRoleContext drop ->
                new RoleStatement.DropRole(readRole(drop.role()), drop.ifExists() != null);
            case CqlParser.ChangePermissionsContext change ->
                new RoleStatement.ChangePermissions(
                        change.GRANT() != null,
                        buildPermissions(change.permissions()),
                        buildResource(change.resource()),
                        readRole(change.role()));
            case CqlParser.ChangeMembershipContext change ->
                new RoleStatement.ChangeMembership(
                        change.GRANT() != null, readRole(change.role(0)), readRole(change.role(1)));
            case CqlParser.ListRolesContext list ->
                new RoleStatement.ListRoles(list.role() == null ? null : readRole(list.role()));
            case CqlParser.ListPermissionsContext list ->
                new RoleStatement.ListPermissions(
                        buildPermissions(list.permissions()),
                        list.resource() == null ? null : buildResource(list.resource()),
                        list.role() == null ? null : readRole(list.role()));
            default -> throw new IllegalArgumentException("Not a role statement: " + context.getClass());
        };
    }

    private static String readRole(CqlParser.RoleContext context) {
        return context.identifier() == null
                ? Identifiers.readString(context.start)
                : readIdentifier(context.identifier());
    }

    private static RoleStatement.Options buildOptions(CqlParser.RoleOptionsContext context, boolean isNewUser) {
        Map<String, Expression> options = SchemaStatementBuilder.buildOptions(
                context.properties() == null ? List.of() : context.properties().property());
        if (context.STRING() != null) {
            options.put(
                    "password",
                    new Literal(
                            Literal.Kind.STRING,
                            Identifiers.readString(context.STRING().getSymbol())));
        }
        if (context.SUPERUSER() != null || context.NOSUPERUSER() != null) {
            options.put("superuser", new Literal(Literal.Kind.BOOLEAN, String.valueOf(context.SUPERUSER() != null)));
        }
        if (isNewUser) {
            options.putIfAbsent("login", new Literal(Literal.Kind.BOOLEAN, "true"));
        }
        RoleStatement.Options result = new RoleStatement.Options(
                removeOption(options, "password", Literal.Kind.STRING),
                removeFlag(options, "login"),
                removeFlag(options, "superuser"));
        if (!options.isEmpty()) {
            throw CqlException.unsupported("role options " + options.keySet());
        }
        return result;
    }

    private static @Nullable Boolean removeFlag(Map<String, Expression> options, String name) {
        String text = removeOption(options, name, Literal.Kind.BOOLEAN);
        return text == null ? null : Boolean.valueOf(text);
    }

    private static @Nullable String removeOption(Map<String, Expression> options, String name, Literal.Kind kind) {
        return switch (options.remove(name)) {
            case null -> null;
            case Literal literal when literal.kind() == kind -> literal.text();
            default -> throw CqlException.syntax("Role option " + name + " must be a " + kind + " literal");
        };
    }

    private static Set<Permission> buildPermissions(CqlParser.PermissionsContext context) {
        return context.ALL() != null
                ? EnumSet.allOf(Permission.class)
                : context.kinds.stream()
                        .map(kind -> Permission.valueOf(kind.getText().toUpperCase(Locale.ROOT)))
                        .collect(Collectors.toSet());
    }

    private static Resource buildResource(CqlParser.ResourceContext context) {
        if (context.name() == null) {
            return new Resource(context.identifier() == null ? null : readIdentifier(context.identifier()), null);
        }
        QualifiedName table = Identifiers.readName(context.name());
        return new Resource(table.keyspace(), table.name());
    }
}
