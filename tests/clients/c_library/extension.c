// Prints the errors of statements that depend on an automatic extension, on the database in the argument.

#define SQLITE_CORE
#include <sqlite3ext.h>
#include <stdio.h>

static void return_null(sqlite3_context *context, int count, sqlite3_value **values) {}

static int deny_pragma(void *data, int action, const char *first, const char *second, const char *schema,
                       const char *accessor) {
  return action == SQLITE_PRAGMA ? SQLITE_DENY : SQLITE_OK;
}

static int initialize_extension(sqlite3 *database, char **message, const sqlite3_api_routines *routines) {
  routines->set_authorizer(database, deny_pragma, NULL);
  return routines->create_function(database, "lower", 1, SQLITE_UTF8, NULL, return_null, NULL, NULL);
}

int main(int argument_count, char **arguments) {
  sqlite3 *database;
  sqlite3_auto_extension((void (*)(void))initialize_extension);
  sqlite3_open(arguments[1], &database);
  const char *statements[] = {"SELECT lower('A')", "PRAGMA user_version"};
  for (int index = 0; index < 2; index++) {
    sqlite3_exec(database, statements[index], NULL, NULL, NULL);
    puts(sqlite3_errmsg(database));
  }
  return sqlite3_close(database);
}
