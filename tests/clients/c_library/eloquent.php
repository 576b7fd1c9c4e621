<?php

// Eloquent and PDO on the C library, with the protocol of test_failovers.py.

declare(strict_types=1);

use Illuminate\Database\Capsule\Manager;
use Illuminate\Database\Eloquent\Model;
use Illuminate\Database\QueryException;

require 'Illuminate/Database/autoload.php';

$manager = new Manager();
$manager->addConnection(['driver' => 'sqlite', 'database' => $argv[1]]);
$manager->setAsGlobal();
$manager->bootEloquent();
Manager::schema()->create('authors', function ($table): void {
    $table->id();
    $table->string('name')->unique();
});
Manager::schema()->create('books', fn ($table) => $table->foreignId('author_id')->constrained());
$authors = new class () extends Model {
    public $timestamps = false;
    protected $table = 'authors';
    protected $guarded = [];
};

Manager::connection()->transaction(function () use ($authors): void {
    $author = $authors::create(['name' => 'Zoë']);
    echo "failover\n";
    fgets(STDIN);
    Manager::table('books')->insert(['author_id' => $author->id]);
});
try {
    $authors::create(['name' => 'Zoë']);
    throw new LogicException('expected a duplicate name to fail');
} catch (QueryException $error) {
    $actual = [$error->getCode(), $authors::first()->name, $authors::query()->update(['name' => 'done'])];
    if ($actual !== ['23000', 'Zoë', 1]) {
        throw new LogicException('unexpected results ' . json_encode($actual));
    }
}
