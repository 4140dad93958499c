package io.rondo.server.admin;

/** The body of {@code POST /admin/superuser}. */
public record SuperuserRequest(String name, String password) {
    @Override
    public String toString() {
        return "SuperuserRequest[name=" + name + "]";
    }
}
