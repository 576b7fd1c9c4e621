// Adding the CHECK constraint makes Drizzle rebuild `users` with foreign keys turned off.

import { relations, sql } from "drizzle-orm";
import { check, integer, sqliteTable, text } from "drizzle-orm/sqlite-core";
import { posts } from "./schema-1.js";

export { posts };

export const users = sqliteTable(
  "users",
  {
    id: integer().primaryKey({ autoIncrement: true }),
    name: text(),
  },
  () => [check("name_not_empty", sql`name != ''`)],
);

export const userRelations = relations(users, ({ many }) => ({
  posts: many(posts),
}));
export const postRelations = relations(posts, ({ one }) => ({
  user: one(users, { fields: [posts.userId], references: [users.id] }),
}));
