package postgres

var InstallSteps = install
