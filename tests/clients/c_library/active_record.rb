# frozen_string_literal: true

# ActiveRecord on the C library, with the protocol of test_failovers.py.

require 'active_record'

def expect_equal(actual, expected)
  raise "expected #{expected.inspect}, got #{actual.inspect}" unless actual == expected
end

ActiveRecord::Base.establish_connection(adapter: 'sqlite3', database: ARGV.fetch(0))
ActiveRecord::Migration.verbose = false
ActiveRecord::Schema.define do
  create_table(:authors) { |table| table.string :name, index: { unique: true } }
  create_table(:books) do |table|
    table.references :author, foreign_key: true
    table.binary :cover
  end
end

class Author < ActiveRecord::Base
  has_many :books
end

class Book < ActiveRecord::Base
end

Author.transaction do
  author = Author.create!(name: 'Zoë')
  $stdout.puts 'failover'
  $stdout.flush
  $stdin.gets
  author.books.create!(cover: "\x00\xff".b)
end
# SQLite's adapter rebuilds the table for this.
ActiveRecord::Schema.define { change_column_null :authors, :name, false }
expect_equal Author.joins(:books).pluck(:name, :cover), [['Zoë', "\x00\xff".b]]
begin
  Author.create!(name: 'Zoë')
  raise 'expected a duplicate name to fail'
rescue ActiveRecord::RecordNotUnique
  expect_equal Author.update_all(name: 'done'), 1
end
